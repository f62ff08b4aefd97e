"""A job of 0.3.0 trains on one set. Some of its steps call a function that makes a held-out mix and reads it, as the
manuals of both versions allow. It is upgraded, and there is no fault.

Today: the held-out mix is taken for the job's data, since the first new step has not made it. Every run is told to
"keep the mix", with or without the changelog's `step.use`.

Right: the job goes on (D125, D126, D297).

Control: the upgrade falls just before a step that makes the mix.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run, run_released

PROGRAM = "p7906_held_out.py"


def case(lab):
    run_released(lab, PROGRAM, UNTIL=14 if CONTROL else 12)
    if run(lab, PROGRAM, UNTIL=20).returncode:
        host = run(lab, PROGRAM, UNTIL=20, USE=1)
        expect(host.returncode == 0, f"the job can't go on after the upgrade: {error_of(host)}")


main(case)
