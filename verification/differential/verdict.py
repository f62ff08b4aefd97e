"""Runs a case with and without instep, and shrinks one that differs."""

import shutil
import tempfile
from pathlib import Path

from harness import Cluster, wait_until

from .case import Case
from .choices import FACTORS, exclusions
from .forked import Forked
from .running import MODULES, Failure, check_exit, run

_JUDGES = MODULES | {"loop": "plain_loop", "groups": "plain_loop", "diloco": "plain_loop"}


def differences_of(case: Case, timeout: float, keep_in: Path | None = None) -> list[str]:
    """If there are any, the case's logs and files are copied to `keep_in`."""
    with tempfile.TemporaryDirectory(prefix="differential-", ignore_cleanup_errors=True) as folder:
        with Cluster(Path(folder)) as cluster:
            try:
                found = _judge(cluster, case, run(cluster, case, timeout), timeout)
            except (Failure, AssertionError) as error:
                found = [f"failure: {error}"]
        if found and keep_in is not None:
            kept = keep_in / f"{case.front}-{case.seed}"
            shutil.rmtree(kept, ignore_errors=True)
            shutil.copytree(folder, kept, ignore=shutil.ignore_patterns("*.socket", "job", "fork", "state"))
    return found


def _judge(cluster: Cluster, case: Case, second_run_after: int | None, timeout: float) -> list[str]:
    record = {kind: cluster.events(kind) for kind in ("batch", "applied", "number", "finished")}
    if case["event"] == "fork":
        # The fork's history is the old job's up to the step, and then its own.
        for events in record.values():
            events[:] = [it for it in events if it.host == "second" or it.step <= case.event_step]
    env, output = cluster.env | {"HARNESS_HOST": "plain"}, cluster.dir / "plain.log"
    plain = Forked(f"{_JUDGES[case.front]}.judge", (case, record, second_run_after), env, output)
    try:
        wait_until(lambda: plain.exit_code is not None, "the training without instep", timeout)
    finally:
        plain.kill()
    check_exit(plain)
    found: list[str] = cluster.events("verdict")[0].differences
    return found if record["finished"] else ["failure: no worker has finished", *found]


def shrink(case: Case, difference: str, timeout: float) -> Case:
    """Puts each choice back to its default, if a difference of the same kind remains."""
    for factor, (default, *_) in FACTORS[case.front].items():
        simpler = Case(case.front, case.seed, case.choices | {factor: default})
        if simpler == case or any(rule.forbids(simpler.choices) for rule in exclusions(case.front)):
            continue
        if _kind(difference) in map(_kind, differences_of(simpler, timeout)):
            case = simpler
    return case


def _kind(difference: str) -> str:
    return difference.partition(":")[0].partition("/")[0]
