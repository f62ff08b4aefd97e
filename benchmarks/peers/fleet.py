"""The processes of one run, and the faults that are done to them."""

import json
import os
import random
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from peers import processes
from peers.workload import Fault, Workload

ROOT = Path(__file__).resolve().parents[2]
TOOLS = ROOT / ".tools" / "peers"


class Fleet:
    """A peer's subclass says how its control machine and one of its hosts are started."""

    def __init__(self, workload: Workload, tuning: dict[str, Any], folder: Path, log: Path) -> None:
        self.workload, self.tuning, self.folder, self.log = workload, tuning, folder, log
        self.random = random.Random(workload.seed)
        self.essential: list[subprocess.Popen[bytes]] = []  # if one of these exits, the job has
        self.launchers: dict[int, int] = {}
        self.healthy: list[int] = []
        self.hosts_started = 0

    def start(self) -> None:
        self.start_control()
        for _ in range(self.workload.hosts):
            self.add_host()

    def start_control(self) -> None:
        raise NotImplementedError

    def start_host(self, host: int) -> None:
        """Peers that start all their workers from the control machine leave this empty."""

    def processes_of(self, host: int) -> list[int]:
        return [self.launchers[host], *processes.descendants(self.launchers[host])]

    def spawn(self, *command: object, **variables: object) -> "subprocess.Popen[bytes]":
        environment = os.environ | {
            "PYTHONPATH": ROOT / "benchmarks",
            "PEERS_RUN": self.folder,
            "PEERS_TUNING": json.dumps(self.tuning),
            "PEERS_KERNEL": TOOLS / "work.so",
            "TMPDIR": self.folder,
            "OMP_NUM_THREADS": 1,
            "OPENBLAS_NUM_THREADS": 1,
            "GLOO_SOCKET_IFNAME": "lo",
            # PyTorch looks up the name of each address that it connects to, only to log it. With no
            # name server in reach that takes 5 s a time, which is no fault of the peers'.
            "RES_OPTIONS": "attempts:0",
            "CUDA_VISIBLE_DEVICES": "",
            **variables,
        }
        with self.log.open("ab") as log:
            return subprocess.Popen(
                [str(word) for word in command],
                env={name: str(value) for name, value in environment.items()},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def add_host(self) -> None:
        host, self.hosts_started = self.hosts_started, self.hosts_started + 1
        self.healthy.append(host)
        self.start_host(host)

    def workers_of(self, host: int) -> list[int]:
        recorded = {int(path.stem.split("-")[1]) for path in self.folder.glob(f"{host}-*.steps")}
        return [pid for pid in self.processes_of(host) if pid in recorded]

    def inflict(self, fault: Fault) -> Callable[[], None] | None:
        """Returns what undoes the fault, or None if it has no target just now."""
        # A newcomer that is still starting would take the fault at no cost, and reward slow admission.
        host = self.random.choice([host for host in self.healthy if host < self.workload.hosts] or self.healthy)
        pids = self.processes_of(host) if fault.target == "host" else self.workers_of(host)[-1:]
        if not pids:
            return None
        self.healthy.remove(host)
        # A host that vanishes is stopped for good: silent, with none of its sockets closed.
        processes.send(pids, signal.SIGKILL if fault.do == "kill" else signal.SIGSTOP)

        def resume() -> None:
            alive = set(processes.descendants(os.getpid()))  # its launcher may have ended it
            processes.send(alive.intersection(pids), signal.SIGCONT)
            self.healthy.append(host)

        return resume if fault.do == "pause" else self.add_host
