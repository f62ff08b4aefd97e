"""A DiLoCo job of 0.2.0 freezes a layer in `on_apply`, which also keeps an average of the weights that are trained. It
is killed after step 10, and this version goes on with it. INSTEP_LAST_RELEASE names a built checkout of 2a8d7e20.

Today: every worker fails with `StateMismatch`, and the job offers only to give up the committed steps 6 to 10. 0.2.0
itself replays them.

Right: a job that 0.2.0 saved opens whole (D125, B3).

Cause: `after_outer_step` in python/instep/torch/_diloco.py calls `take_flags` also in a step of 0.2.0, for which it
does not pass the flags on. So each replayed step thaws what `on_apply` has frozen.

Control: nothing is frozen.
"""

import os
from pathlib import Path

from lib_1301 import error_of, run

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main, need


def upgrade(lab):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin"
    if "INSTEP_LAST_RELEASE" not in os.environ or not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    habit = "none" if CONTROL else "frozen"
    command = released / "instep", "run", "--workers", 1, "--dir", lab.folder / "machine", "--", released / "python"
    old = lab.spawn("machine", [*command, PROGRAMS / "p2114_average.py"], HABIT=habit, DIES=1)
    need(lambda: old.ended() and lab.notes("saved"), "ten steps to be saved")
    machine = run(lab, "p2114_average.py", HABIT=habit)
    expect(machine.poll() == 0 and lab.notes("ends"), f"the job of 0.2.0 can't go on: {error_of(machine)}")


main(upgrade)
