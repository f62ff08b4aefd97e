"""A job of real processes on this machine, and the things that can be done to its machines."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from .etcd import Member
from .record import Recorder
from .store import Store

HOSTS, WORKERS = 6, 2
INSTEP = shutil.which("instep", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")
ROOT = Path(__file__).parent.parent


class Hang(Exception):
    """The job, or an operator's command, did not do in time what the documents say that it does."""


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Machine:
    def __init__(self, folder: Path, command: list, etcd: Member | None = None):
        self.name, self.command, self.etcd = folder.name, command, etcd
        self.disk, self.backup = folder / "disk", folder / "backup"
        self.disk.mkdir(parents=True)
        self.log = (folder / "log").open("a")
        self.processes, self.environment = [], {}
        self.on_disk_loss = lambda: None

    def start(self, trust_etcd=True):
        environment = {**os.environ, **self.environment, "PYTHONPATH": str(ROOT), "OPENBLAS_NUM_THREADS": "1"}
        command = [INSTEP, self.command[0], "--dir", self.disk / "instep", *self.command[1:]]
        self.processes = [subprocess.Popen(map(str, command), stdout=self.log, stderr=self.log, env=environment)]
        if self.etcd:
            self.processes.append((self.etcd.start if trust_etcd else self.etcd.rejoin)(self.log))

    def workers(self) -> list[int]:
        found = []
        for process in self.processes[:1]:
            with contextlib.suppress(OSError):
                for children in Path(f"/proc/{process.pid}/task").glob("*/children"):
                    found += map(int, children.read_text().split())
        return found

    def pids(self) -> list[int]:
        return [process.pid for process in self.processes if process.poll() is None] + self.workers()

    def freeze(self):
        """A machine dies all at once, so none of its processes may live to see another's end."""
        send(self.pids(), signal.SIGSTOP)

    def kill(self):
        self.freeze()
        send(self.pids(), signal.SIGKILL)
        for process in self.processes:
            process.wait()
        self.processes = []

    def back_up(self):
        """Copies the disk of a machine that is down."""
        shutil.rmtree(self.backup, ignore_errors=True)
        shutil.copytree(self.disk, self.backup, ignore=shutil.ignore_patterns("*.sock", "*.tmp"))

    def lose_disk(self, old: bool):
        shutil.rmtree(self.disk)
        if old and self.backup.exists():
            shutil.copytree(self.backup, self.disk)
        self.disk.mkdir(exist_ok=True)
        self.on_disk_loss()


@dataclass(frozen=True)
class Kind:
    """The settings of a job."""

    etcd: bool = False
    store: str | None = None
    """"file" or "s3"."""
    advance: bool = False
    global_batch: bool = False

    @classmethod
    def of(cls, seed: int) -> "Kind":
        """Sixteen seeds in a row give every combination of ledger, store and loop."""
        store = ("s3" if seed & 4 else "file") if seed & 2 else None
        return cls(etcd=bool(seed & 1), store=store, advance=bool(seed & 8), global_batch=seed % 3 == 0)


@dataclass(frozen=True)
class Layout:
    """The size of a job."""

    hosts: int = HOSTS
    max_workers: int | None = None
    """If it is given, any more workers are hot spares, and one member is enough."""
    step_bytes: int = 200_000
    """The state is three times as large."""


SIX_HOSTS = Layout()


class Fleet:
    """Hosts, and either three control machines on etcd or one with its own ledger."""

    def __init__(
        self,
        folder: Path,
        kind: Kind,
        *,
        workers=WORKERS,
        delay_ms=0,
        layout=SIX_HOSTS,
        rival_of: "Fleet | None" = None,
    ):
        """`delay_ms` slows every request to a store in a directory. A rival shares a fleet's store and record."""
        self.folder, self.kind, self.layout, self.size = folder, kind, layout, layout.hosts * workers
        self.record = rival_of.record if rival_of else folder / "record"
        self.newest = 0  # the last step that is known to have a receipt
        # A loopback address of its own, on which nobody else takes its ports while a machine is down.
        ip = "127." + ".".join(str(1 + byte % 250) for byte in os.urandom(3))
        self.store = rival_of.store if rival_of else kind.store and Store(folder, kind.store, f"{ip}:7900", delay_ms)
        etcd = kind.etcd
        count = 3 if etcd else 1
        ports = [port for port in range(7000, 7500, 10) if _free(ip, port)][:count]
        self.addresses = [f"{ip}:{port}" for port in ports]
        members = [
            Member(i, [(ip, port + 1) for port in ports], folder / f"control{i}/disk/etcd") for i in range(count)
        ]
        # Three hosts at least, so that every commit has its three copies.
        flags = ["--min-workers", 2 * workers + 1]
        if layout.max_workers:
            flags = ["--max-workers", layout.max_workers]
        flags += ["--etcd", ",".join(members[0].url(i) for i in range(count))] if etcd else []
        # Every control machine is killed before a ledger is lost, so there is no leader on another one to wait for.
        flags += ["--store", self.store.url, "--takeover-wait", 2] if self.store else []
        self.controls = [
            Machine(folder / f"control{i}", ["coordinator", "--listen", address, *flags], members[i] if etcd else None)
            for i, address in enumerate(self.addresses)
        ]
        run = ["run", "--join", ",".join(self.addresses), "--workers", workers, "--restarts", 10_000]
        train = [sys.executable, "-m", "verification.worker", "--slots", self.size, "--aside", 0.001]
        train += ["--tensors", 40, "--bytes", layout.step_bytes, "--compute-ms", 30]
        train += ["--global-batch", 50] * kind.global_batch + ["--advance"] * kind.advance
        self.hosts = []
        for i in range(layout.hosts):
            own = ["--first-slot", i * workers, "--record", self.record / f"host{i}"]
            self.hosts.append(Machine(folder / f"host{i}", [*run, "--name", f"host{i}", "--", *train, *own]))
        self.machines = self.controls + self.hosts
        for control in self.controls:
            control.on_disk_loss = lambda: self.write("ledger lost")
        for machine in self.machines if self.store else []:
            machine.environment = self.store.environment

    def create_job(self):
        """Starts the control machines, creates the job, and starts the hosts. Restarts don't come here."""
        if self.store:
            self.store.start()
        for machine in self.controls:
            machine.start()
        self.operate("init", "--no-store")
        for machine in self.hosts:
            machine.start()

    def end(self):
        for machine in self.machines:
            machine.freeze()
        for machine in self.machines:
            machine.kill()
        if self.store:
            self.store.end()

    def attempt(self, *arguments: str, timeout_s=60) -> subprocess.CompletedProcess:
        command = [INSTEP, *arguments, "--join", ",".join(self.addresses), "--timeout", str(timeout_s)]
        return subprocess.run(command, capture_output=True, text=True)

    def operate(self, *arguments: str) -> str:
        """Runs an operator's command, which must succeed, and returns what it prints."""
        answer = self.attempt(*arguments)
        if answer.returncode:
            raise Hang(f"`instep {arguments[0]}` failed: {answer.stderr}")
        return answer.stdout

    def status(self) -> dict:
        """What it calls committed goes into the record, since that binds the job too."""
        command = [INSTEP, "status", "--json", "--join", ",".join(self.addresses)]
        try:
            status = json.loads(subprocess.run(command, capture_output=True, timeout=5).stdout)
        except (ValueError, subprocess.TimeoutExpired):
            return {}
        if status.get("committed"):
            self.write("status", committed=status["committed"])
        return status

    def write(self, what: str, **fields):
        recorder = Recorder(self.record / "operator")
        recorder.write(what, **fields)
        os.close(recorder.file)

    def receipts(self) -> list[int]:
        """The newest step that each host's workers have a receipt for, by their own record."""
        return self.newest_steps("receipt")

    def newest_steps(self, kind: str) -> list[int]:
        newest = []
        for file in self.record.glob("host*/events.jsonl"):
            with file.open("rb") as events:
                events.seek(max(0, file.stat().st_size - 8192))
                lines = [line for line in events.read().split(b"\n")[1:-1] if f'"is":"{kind}"'.encode() in line]
            newest += [json.loads(line)["step"] for line in lines[-1:] if line.endswith(b"}")]
        return newest


def _free(ip, port):
    try:
        for offset in range(3):
            with socket.socket() as probe:
                probe.bind((ip, port + offset))
    except OSError:
        return False
    return True


def wait_until(condition, limit_s: float):
    deadline = time.monotonic() + limit_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.03)
    return value
