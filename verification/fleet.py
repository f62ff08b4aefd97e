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
from pathlib import Path

from .etcd import Member

HOSTS, WORKERS = 6, 2
INSTEP = shutil.which("instep", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")
ROOT = Path(__file__).parent.parent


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
        self.processes = []

    def start(self, trust_etcd=True):
        environment = {**os.environ, "PYTHONPATH": str(ROOT), "OPENBLAS_NUM_THREADS": "1"}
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


class Fleet:
    """Six hosts, and either three control machines on etcd or one with its own ledger."""

    def __init__(self, folder: Path, *, etcd: bool, store: bool, global_batch: bool, workers=WORKERS, delay_ms=0):
        """`delay_ms` slows every request to the store."""
        self.folder, self.store, self.size = folder, store, HOSTS * workers
        self.newest = 0  # the last step that is known to have a receipt
        # A loopback address of its own, on which nobody else takes its ports while a machine is down.
        ip = "127." + ".".join(str(1 + byte % 250) for byte in os.urandom(3))
        count = 3 if etcd else 1
        ports = [port for port in range(7000, 7500, 10) if _free(ip, port)][:count]
        self.addresses = [f"{ip}:{port}" for port in ports]
        members = [
            Member(i, [(ip, port + 1) for port in ports], folder / f"control{i}/disk/etcd") for i in range(count)
        ]
        # Three hosts at least, so that every commit has its three copies.
        flags = ["--min-workers", 2 * workers + 1]
        flags += ["--etcd", ",".join(members[0].url(i) for i in range(count))] if etcd else []
        # Every control machine is killed before a ledger is lost, so there is no leader on another one to wait for.
        flags += ["--store", f"file://{folder}/store?delay_ms={delay_ms}", "--takeover-wait", 2] if store else []
        self.controls = [
            Machine(folder / f"control{i}", ["coordinator", "--listen", address, *flags], members[i] if etcd else None)
            for i, address in enumerate(self.addresses)
        ]
        run = ["run", "--join", ",".join(self.addresses), "--workers", workers, "--restarts", 10_000]
        train = [sys.executable, "-m", "verification.worker", "--slots", self.size, "--aside", 0.001]
        train += ["--tensors", 40, "--bytes", 200_000, "--compute-ms", 30, *(["--global-batch", 50] * global_batch)]
        self.hosts = []
        for i in range(HOSTS):
            own = ["--first-slot", i * workers, "--record", folder / f"record/host{i}"]
            self.hosts.append(Machine(folder / f"host{i}", [*run, "--name", f"host{i}", "--", *train, *own]))
        self.machines = self.controls + self.hosts

    def create_job(self):
        """Starts the control machines, creates the job, and starts the hosts. Restarts don't come here."""
        for machine in self.controls:
            machine.start()
        self.operate("init")
        for machine in self.hosts:
            machine.start()

    def operate(self, *arguments: str) -> str:
        """Runs an operator's command, which must succeed, and returns what it prints."""
        command = [INSTEP, *arguments, "--join", ",".join(self.addresses), "--timeout", "60"]
        answer = subprocess.run(command, capture_output=True, text=True)
        if answer.returncode:
            raise RuntimeError(f"`instep {arguments[0]}` failed: {answer.stderr}")
        return answer.stdout

    def status(self) -> dict:
        command = [INSTEP, "status", "--json", "--join", ",".join(self.addresses)]
        try:
            return json.loads(subprocess.run(command, capture_output=True, timeout=5).stdout)
        except (ValueError, subprocess.TimeoutExpired):
            return {}

    def receipts(self) -> list[int]:
        """The newest step that each host's workers have a receipt for, by their own record."""
        newest = []
        for file in self.folder.glob("record/*/events.jsonl"):
            with file.open("rb") as events:
                events.seek(max(0, file.stat().st_size - 8192))
                lines = [line for line in events.read().split(b"\n")[1:-1] if b'"receipt"' in line]
            newest += [json.loads(line)["step"] for line in lines[-1:]]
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
