"""A job of 0.3.0 takes turns on a mix and on other data with an `instep.torch.Sampler`. It is upgraded during a turn of
the latter, and goes on with the same program. There is no fault.

Today: at the mix's next turn every run gets `StateMismatch`, which says that the job has trained on one of the mix's
sets. The hint is to keep the sets and weights, which the program does.

Right: the job goes on (D125, D305).

Control: it is upgraded during the mix's turn.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run, run_released

PROGRAM = "p7511_turns.py"


def case(lab):
    run_released(lab, PROGRAM, UNTIL=5 if CONTROL else 15)
    host = run(lab, PROGRAM, UNTIL=40)
    expect(host.returncode == 0, f"the job stands after step {lab.newest()}: {error_of(host)}")


main(case)
