"""Runs a case on instep, and brings its event about."""

import hashlib
import re
import signal
from collections.abc import Callable
from pathlib import Path

from harness import INSTEP, Cluster, wait_until

from .case import Case
from .cues import Launch
from .forked import Forked

MODULES = {
    "loop": "loop",
    "groups": "loop",
    "diloco": "loop",
    "trainer": "with_transformers",
    "lightning": "with_lightning",
}
_STOPS = "restart", "settings", "new_sizes"
_GROUP_OF_ONE = {"RANK": "0", "WORLD_SIZE": "1", "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": "0"}
"""What `instep run` sets for the workers that it starts itself."""


class Failure(Exception):
    """The training did not get to its end."""


def check_exit(process: Forked, allowed: tuple[int | None, ...] = (None, 0)) -> None:
    if process.exit_code not in allowed:
        errors = re.findall(r"^[\w.]*(?:Error|Exception|instep\.\w+)\b.*", process.output.read_text(), re.MULTILINE)
        raise Failure(f"{process.output.stem} exited with {process.exit_code}: {''.join(errors[-1:])}")


class _Run:
    """One `instep run --attach`, and its workers."""

    def __init__(self, cluster: Cluster, launch: Launch, timeout: float, job: str, env: dict[str, str]) -> None:
        self._cluster, self._launch, self._timeout = cluster, launch, timeout
        self._name = "second" if launch.is_second_run else "first"
        self.workers: list[Forked] = []
        case, socket = launch.case, cluster.dir / f"{self._name}.socket"
        self._count = int(case["workers"])
        self._env = cluster.env | _GROUP_OF_ONE | env | {"HARNESS_HOST": self._name, "INSTEP_AGENT": str(socket)}
        self.host = cluster.host(
            [],
            workers=self._count,
            attach=socket,
            dir=cluster.dir / job,
            restarts=None,
            save=case["save"],
            min_workers=self._count - (case["event"] in ("loss", "pause")),
            patience=3 if case["event"] == "pause" else 600,
            keep_every=case.event_step if case["event"] == "fork" else None,
        )
        self.wait(socket.exists, "the host's socket")

    def __enter__(self) -> "_Run":
        return self

    def __exit__(self, *_: object) -> None:
        for worker in self.workers:
            worker.kill()

    def begin(self) -> None:
        self.add_workers(self._launch, self._count)
        self._cluster.flag(f"{self._name}-begins")

    def add_workers(self, launch: Launch, count: int) -> None:
        for rank in range(len(self.workers), len(self.workers) + count):
            env, output = self._env | {"LOCAL_RANK": str(rank)}, self._cluster.dir / f"{self._name}-{rank}.log"
            self.workers.append(Forked(f"{MODULES[launch.case.front]}.train", (launch,), env, output))
        self.wait(lambda: len(self._cluster.events("ready", host=self._name)) == len(self.workers), "the workers")

    def has_ended(self, but: int | None = None) -> bool:
        return all(worker.exit_code is not None for worker in self.workers if worker.pid != but)

    def wait(self, condition: Callable[[], object], what: str) -> None:
        def is_met() -> object:
            result = condition()
            for worker in self.workers:
                if worker.exit_code and not (worker.exit_code == -signal.SIGKILL and self._gave_the_cue(worker)):
                    check_exit(worker)
            return result

        wait_until(is_met, what, self._timeout)

    def _gave_the_cue(self, worker: Forked) -> bool:
        return bool(self._cluster.events("cue", pid=worker.pid))

    def finish(self) -> None:
        self.wait(self.has_ended, "the workers to end")
        self.host.terminate()
        self.wait(lambda: not self.host.running, "the host to end")
        if code := self.host.wait():
            raise Failure(f"`instep run` exited with {code}")


def run(cluster: Cluster, case: Case, timeout: float) -> int | None:
    """Returns the step at which the job was stopped or forked, if it was."""
    with _Run(cluster, Launch(case), timeout, "job", {}) as first:
        first.begin()
        if case["event"] not in ("no", "fork"):
            _answer_the_cue(cluster, case, first)
        if case["event"] != "blackout":
            first.finish()
    job, step, old_files = "job", None, _digests(cluster.dir / "out")
    if case["event"] in _STOPS:
        step = max(map(int, re.findall(r"finished at step (\d+)", first.host.output())))
    if case["event"] == "fork":
        job, step = "fork", case.event_step
        fork = cluster.command("fork", "--from", cluster.dir / "job", "--step", step, "--dir", cluster.dir / job)
        if fork.returncode:
            raise Failure(f"`instep fork` failed: {fork.stderr}")
    if step is not None or case["event"] == "blackout":
        env = {"INSTEP_ADOPT_SETTINGS": str(step)} if case["event"] == "settings" else {}
        with _Run(cluster, Launch(case, is_second_run=True), timeout, job, env) as second:
            second.begin()
            second.finish()
    if case["event"] == "fork" and _digests(cluster.dir / "out") != old_files:
        raise Failure("the fork has changed the old job's files")
    return step


def _answer_the_cue(cluster: Cluster, case: Case, first: _Run) -> None:
    first.wait(lambda: cluster.events("cue") or first.has_ended(), "the event's moment")
    if not cluster.events("cue"):
        raise Failure(f"the job ended before step {case.event_step}")
    if case["event"] in _STOPS:
        _stop(cluster, first)
    if case["event"] == "blackout":
        first.host.kill()
        return
    if case["event"] in ("kill", "join"):
        first.add_workers(Launch(case, is_newcomer=True), 1)
    if case["event"] == "pause":
        paused = next(worker for worker in first.workers if cluster.events("cue", pid=worker.pid))
        later = case.event_step + 3
        first.wait(lambda: cluster.events("batch", step=later) or first.has_ended(but=paused.pid), f"step {later}")
        paused.resume()
    cluster.flag("answered")
    return None


def _stop(cluster: Cluster, first: _Run) -> None:
    stop = cluster.spawn("stop", [INSTEP, "stop", "--dir", str(cluster.dir / "job")])
    first.wait(lambda: "an operator stopped the job" in first.host.output(), "the leader to hear of the stop")
    cluster.flag("answered")
    first.wait(lambda: not stop.running, "`instep stop`")
    if stop.wait():
        raise Failure(f"`instep stop` failed: {stop.output()}")


def _digests(folder: Path) -> dict[Path, bytes]:
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}
