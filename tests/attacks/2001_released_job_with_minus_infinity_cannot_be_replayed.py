"""A job of 0.2.0 keeps a running mean of logarithms beside its weights, and one of those is minus infinity in step 20.
The job is killed after step 30, and started again with this version. INSTEP_LAST_RELEASE names a built checkout of
2a8d7e20.

Today: the replay undoes step 20, which 0.2.0 had kept. It misses the saved hash, so every worker fails, and the job
can't be opened.

Right (D125): a job that 2a8d7e20 saved opens whole in every later release.

Cause: 0.2.0 undid only the steps that the leader had marked, and it marks none for minus infinity in a tensor without
`grad/`, or for a sum that overflows. `call_apply` in crates/worker/src/process.rs now judges every step of format 5 by
new rules, also those in an old log. Nothing in the log says which rules a step was applied with.

Control: that logarithm is -9.
"""

import os
from pathlib import Path

from harness import CONTROL, PROGRAMS, NotSetUp, expect, kill, main, need, until

PROGRAM, ABSENT = "p2001_log_prior.py", "-9" if CONTROL else "-inf"


def upgrade(lab):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin"
    if "INSTEP_LAST_RELEASE" not in os.environ or not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 2a8d7e20")
    command = [released / "instep", "run", "--workers", 2, "--dir", lab.folder / "machine"]
    old = lab.spawn("machine", [*command, "--", released / "python", PROGRAMS / PROGRAM], ABSENT=ABSENT, HOLD=30)
    need(lambda: lab.newest() == 30, "step 30")
    kill(old)
    new = lab.alone("machine", workers=2, program=PROGRAM, ABSENT=ABSENT)
    until(new.ended, 40)
    ends = {(end["outcome"], end["w"]) for end in lab.notes("ends")}
    expect(
        ends == {("finished", -4.0)},
        f"the saved job did not go on whole: {ends}, exit code {new.poll()}, {new.complaints()[-3:]}",
    )


main(upgrade)
