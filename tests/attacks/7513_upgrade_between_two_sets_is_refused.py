"""A program makes each set and its sampler when it gets there, as docs/data.md allows. Its job of 0.3.0 is stopped at
the end of a pass, and upgraded. The program is unchanged, and there is no fault.

Today: it gets `StateMismatch`, as if it had not made the job's sampler. It has, but the set has been dropped before the
first step looks for it.

Right: the job goes on (D125, D305), as it does under 0.3.0.

Control: it is upgraded one step earlier.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run, run_released

PROGRAM = "p7512_turns.py"


def case(lab):
    run_released(lab, PROGRAM, UNTIL=19 if CONTROL else 20, ON_DEMAND=1)
    host = run(lab, PROGRAM, UNTIL=27, ON_DEMAND=1)
    expect(host.returncode == 0, f"the job can't go on after the upgrade: {error_of(host)}")


main(case)
