"""How each peer is started: by its own launcher, as its users would."""

import os
import signal
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path

from peers import processes
from peers.fleet import TOOLS, Fleet
from peers.workload import Fault

WORKERS = Path(__file__).parent / "workers"
TORCH, HOROVOD, MPI = (TOOLS / name / "bin" for name in ("torch", "horovod", "mpi"))


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


class Torchrun(Fleet):
    """An agent a host. They meet at a store on a control machine, so any host may be lost."""

    def start_control(self) -> None:
        self.port = free_port()
        store = self.spawn(TORCH / "python", "-m", "peers.workers.torchrun", "store", self.port)
        self.essential.append(store)

    def start_host(self, host: int) -> None:
        hosts, tuning = self.workload.hosts, self.tuning
        least = hosts // 2 if self.workload.faults else hosts
        self.launchers[host] = self.spawn(
            *(TORCH / "python", "-m", "peers.workers.torchrun"),
            f"--nnodes={least}:{hosts}",
            f"--nproc-per-node={self.workload.workers_per_host}",
            "--rdzv-backend=c10d",
            f"--rdzv-endpoint=127.0.0.1:{self.port}",
            "--rdzv-id=bench",
            f"--rdzv-conf=is_host=0,last_call_timeout={tuning['last_call_s']},"
            f"keep_alive_interval={tuning['keep_alive_s']},"
            f"keep_alive_max_attempt={tuning['keep_alive_attempts']}",
            "--local-addr=127.0.0.1",
            f"--max-restarts={1000 if self.workload.faults else 0}",
            f"--monitor-interval={tuning['monitor_s']}",
            f"--shutdown-timeout={tuning['shutdown_s']}",
            "--start-method=fork",
            *("--run-path", WORKERS / "ddp.py"),
            PEERS_HOST=host,
            # Otherwise workers keep meeting at the first rank 0's host, even once it is lost.
            TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1,
        ).pid


class Torchft(Fleet):
    def start_control(self) -> None:
        self.port = free_port()
        workers = self.workload.workers
        lighthouse = self.spawn(
            TORCH / "torchft_lighthouse",
            f"--bind=127.0.0.1:{self.port}",
            f"--min_replicas={workers // 2 if self.workload.faults else workers}",
            f"--join_timeout_ms={self.tuning['join_timeout_ms']}",
            f"--heartbeat_timeout_ms={self.tuning['heartbeat_timeout_ms']}",
            f"--quorum_tick_ms={self.tuning['quorum_tick_ms']}",
            RUST_LOG="warn",
        )
        self.essential.append(lighthouse)
        while lighthouse.poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", self.port)) == 0:
                    return
            time.sleep(0.1)

    def start_host(self, host: int) -> None:
        self.launchers[host] = self.spawn(
            *(TORCH / "python", "-m", "peers.workers.ft"),
            PEERS_HOST=host,
            PEERS_WORKERS=self.workload.workers_per_host,
            TORCHFT_LIGHTHOUSE=f"http://127.0.0.1:{self.port}",
            TOKIO_WORKER_THREADS=1,
            RUST_LOG="warn",
        ).pid


class OpenMpi(Fleet):
    program = (MPI / "python", "-m", "peers.workers.mpi")

    def variables(self) -> dict[str, object]:
        return {}

    def start_control(self) -> None:
        parameters = {
            "pml": "ob1",
            "btl": f"self,{self.tuning['btl']}",
            "btl_tcp_if_include": "lo",
            "oob_tcp_if_include": "lo",
            "btl_vader_backing_directory": self.folder,
            "mpi_yield_when_idle": self.tuning["yield"],
            "coll_tuned_use_dynamic_rules": 1,
            "coll_tuned_allreduce_algorithm": self.tuning["algorithm"],
        }
        mpirun = self.spawn(
            *("mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"),
            *("-np", self.workload.workers, *self.program),
            **{f"OMPI_MCA_{name}": value for name, value in parameters.items()},
            **self.variables(),
        )
        self.essential.append(mpirun)


class HorovodOnMpi(OpenMpi):
    program = (HOROVOD / "python", "-m", "peers.workers.hvd")

    def variables(self) -> dict[str, object]:
        return {"HOROVOD_CYCLE_TIME": self.tuning["cycle_ms"]}


class HorovodOnGloo(Fleet):
    """The only way that Horovod is elastic. horovodrun starts the workers that a script lists."""

    def start_control(self) -> None:
        workers = self.workload.workers
        elastic: list[object] = []
        if self.workload.faults:
            script = self.folder / "discover"
            script.write_text(f"#!/bin/sh\ncat '{self.folder}/hosts'\n")
            script.chmod(0o755)
            self.list_hosts(list(range(self.workload.hosts)))
            elastic = ["--min-np", workers // 2, "--max-np", workers]
            elastic += ["--host-discovery-script", script]
        horovodrun = self.spawn(
            *(HOROVOD / "python", "-m", "peers.workers.horovodrun"),
            *("--gloo", "-np", workers, *elastic),
            *("--network-interface", "lo", "--start-timeout", 300),
            *("--cycle-time-ms", self.tuning["cycle_ms"]),
            *("--gloo-timeout-seconds", self.tuning["timeout_s"]),
            *(HOROVOD / "python", "-m", "peers.workers.hvd"),
        )
        self.essential.append(horovodrun)

    def list_hosts(self, hosts: list[int]) -> None:
        # Each host needs a name of its own, and one that isn't 127.0.0.1 would need ssh.
        lines = (f"127.0.0.{'0' * host}1:{self.workload.workers_per_host}\n" for host in hosts)
        (self.folder / "hosts.new").write_text("".join(lines))
        (self.folder / "hosts.new").replace(self.folder / "hosts")

    def start_host(self, host: int) -> None:
        if host >= self.workload.hosts:
            self.list_hosts(sorted(self.healthy))

    def inflict(self, fault: Fault) -> Callable[[], None] | None:
        before = set(self.healthy)
        undo = super().inflict(fault)
        if undo and fault.do == "vanish":
            # horovodrun waits for ever on a worker until that worker's ssh exits. There is no ssh
            # here, so do what one with the tightest keep-alive would, 2 s into the silence.
            pids = self.processes_of(before.difference(self.healthy).pop())
            threading.Timer(2, processes.send, (pids, signal.SIGKILL)).start()
        return undo

    def processes_of(self, host: int) -> list[int]:
        recorded = {int(path.stem.split("-")[1]) for path in self.folder.glob(f"{host}-*.steps")}
        return sorted(recorded.intersection(processes.descendants(os.getpid())))
