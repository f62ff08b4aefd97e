"""A program trains on an array of its own, and some steps begin by evaluating a held-out set of `instep.data`. There is
no fault, and 0.3.0 runs this program.

Today: that set becomes the loop's statement in step 7, and the worker gets `StateMismatch` in every run. The hint is to
give the held-out set `begins_at=96`, and says nothing of `step.use`.

Right: the program keeps working (D126), or gets an error that names its upgrade step (D127).

Control: it evaluates through `job.evaluate`.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run


def case(lab):
    host = run(lab, "p7510_held_out.py", SHARED="1" if CONTROL else "")
    is_told = "step.use" in host.log()
    expect(host.returncode == 0 or is_told, f"the run failed after step {lab.newest()}: {error_of(host)}")


main(case)
