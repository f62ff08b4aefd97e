"""A job has ended before a bad batch. Its program is mended to read nothing in that step, and is started again, so that
this is the first step of every process. 0.3.0 runs this program.

Today: a first step without reads saves that the job has left its data. From the next step on, every run gets
`StateMismatch`, also one of the first program. The same step passes in a process that has read in an earlier one.

Right: what a step does to the job is the same after a restart (D116, D126), so the job goes on.

Control: the run begins one step before the skipped one.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run

PROGRAM = "p7509_skips.py"


def case(lab):
    run(lab, PROGRAM, UNTIL=9 if CONTROL else 10)
    mended = run(lab, PROGRAM, UNTIL=20, SKIPPED=11)
    again = run(lab, PROGRAM, UNTIL=20)
    codes = mended.returncode, again.returncode
    expect(codes == (0, 0), f"exit codes {codes}: the job stands after step {lab.newest()}: {error_of(again)}")


main(case)
