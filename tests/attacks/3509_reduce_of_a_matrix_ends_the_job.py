"""One worker trains under Lightning, and `on_after_backward` averages a matrix of 256 by 256 with `strategy.reduce`.

Today: every start fails with "evaluate's function has returned more than a mebibyte of names and numbers". The program
calls no `evaluate`, and ran rightly on one worker under 0.2.0.

Right: it trains (D105, D126).

Cause: `InstepStrategy.reduce` in lightning/_strategy.py now sends such a tensor through the leader as JSON, even if
there is no other member.

Control: the matrix is 16 by 16.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    machine = lab.alone(
        "machine", "--restarts", 0, program="p3504_lightning.py", HABITS="", SIZE=16 if CONTROL else 256
    )
    expect(not is_refused(machine), "the job was refused")


main(run)
