"""A DiLoCo loop reads a mix at `step.samples`. It breaks after every 10 local steps, which is inside one of the job's
steps, and begins another loop. There is no fault, and 0.3.0 runs this program.

Today: the second loop takes only the local steps that are left, so it doesn't read the step's first sample. That counts
as a read at other positions than the job's, and the worker gets `UsageError` with the hint to do what it does. With a
single set nothing is raised, but the job takes it to be read by hand for good: later batch sizes are ignored, and a mix
is refused.

Right: another loop may follow a `break` (D26), and the program keeps working (D126).

Control: it breaks after every 8 local steps, between two of the job's.
"""

from harness import CONTROL, expect, main, need
from lib_6801 import error_of


def case(lab):
    host = lab.alone("h", "--restarts", 0, program="p7503_diloco.py", PAUSE_EVERY=8 if CONTROL else 10)
    need(host.ended, "the run to end", 90)
    expect(host.returncode == 0, f"a sound loop was refused after {len(lab.notes('steps'))} steps: {error_of(host)}")


main(case)
