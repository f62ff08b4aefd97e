"""The job of scenario 7906 is refused after its upgrade, and its program then follows the hint.

Right: the job goes on.

Control: the upgrade falls just before a step that makes the mix, so nothing is refused.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run, run_released

PROGRAM = "p7906_held_out.py"


def case(lab):
    run_released(lab, PROGRAM, UNTIL=14 if CONTROL else 12)
    host = run(lab, PROGRAM, UNTIL=20)
    if host.returncode:
        expect("keep it in a global variable" in host.log(), f"the hint names no remedy: {error_of(host)}")
        host = run(lab, PROGRAM, UNTIL=20, USE=1, KEEP=1)
    expect(host.returncode == 0, f"the hint doesn't work: {error_of(host)}")


main(case)
