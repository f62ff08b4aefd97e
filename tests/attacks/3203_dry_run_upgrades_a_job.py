"""0.2.0 has saved a job on one machine. Before upgrading, the operator checks it with this version's
`instep recover --dir`, without --accept-data-loss. INSTEP_LAST_RELEASE names a built checkout of 2a8d7e20.

Today: that moves the job to the new format for good, and 0.2.0 can no longer run it.

Right: `instep recover` alone changes nothing (D58).

Cause: `start_unless_running` (crates/cli/src/decide.rs) starts an ordinary leader and host. If nothing holds their
recovery up, they write a fence in the newest format, whatever the command is.

Control: the check is an `instep export`.
"""

import os
from pathlib import Path

from lib_1501 import COUNTED, keep_dry_runs_in

from harness import CONTROL, PROGRAMS, NotSetUp, expect, instep, main, need


def scenario(lab):
    released, job = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin", lab.folder / "job"
    if "INSTEP_LAST_RELEASE" not in os.environ or not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    keep_dry_runs_in(lab)
    command = [released / "instep", "run", "--workers", 1, "--dir", job, "--", released / "python", PROGRAMS / COUNTED]
    need(lab.spawn("first", command, UNTIL=30).ended, "the first run to end")

    check = instep(*(["export", "--out", lab.folder / "out"] if CONTROL else ["recover"]), "--dir", job, seconds=60)
    need(lambda: check.returncode == 0, f"the check: {check.stderr[-200:]}", 0)
    second = lab.spawn("second", command, UNTIL=40)
    need(second.ended, "the second run to end")
    expect(lab.newest() == 40, f"0.2.0 can't go on after a dry run: {second.complaints()[:1]}")


main(scenario)
