"""0.2.0 runs a job on one machine, with a store, and is killed. Before upgrading, the operator checks it with this
version's `instep recover --dir`, without --accept-data-loss. INSTEP_LAST_RELEASE names a built checkout of 2a8d7e20.

Today: 0.2.0 then refuses the job's ledger. The guard 3203, which has a finished job and no store, fails again too.

Right: `instep recover` alone changes nothing (D58), and 0.2.0 can still run its job afterwards (CHANGELOG).

Cause: the dry run's leader still claims the office in the job's ledger. Since the fix of 3001, `Body::Term`
(job_state/entry.rs) is always written with `keeps_stop`, and 0.2.0 denies unknown fields.

Control: the check is an `instep export`.
"""

import os
from pathlib import Path

from lib_1501 import COUNTED, keep_dry_runs_in

from harness import CONTROL, PROGRAMS, NotSetUp, expect, instep, kill, main, need


def scenario(lab):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin"
    if "INSTEP_LAST_RELEASE" not in os.environ or not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    keep_dry_runs_in(lab)
    job = "--dir", lab.folder / "job", "--store", lab.store
    command = [released / "instep", "run", "--workers", 1, *job, "--", released / "python", PROGRAMS / COUNTED]
    first = lab.spawn("first", command)
    need(lambda: lab.newest() > 30, "step 30")
    kill(first)

    check = instep(*(["export", "--out", lab.folder / "out"] if CONTROL else ["recover"]), *job, seconds=60)
    need(lambda: check.returncode == 0, f"the check: {check.stderr[-200:]}", 0)
    goal = lab.newest() + 30
    second = lab.spawn("second", command, UNTIL=goal)
    need(second.ended, "the second run to end")
    expect(lab.newest() == goal, f"0.2.0 can't go on after a dry run: {second.complaints()[:1]}")


main(scenario)
