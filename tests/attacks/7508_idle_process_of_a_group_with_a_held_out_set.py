"""A group has three processes, and a step has two micro-batches, so one process has no samples (D80). The program
trains on one set, and has made a second for `job.evaluate`. There is no fault, and 0.3.0 runs this program.

Today: the process without samples can't tell which set is the job's, and submits no plan. So the group's processes
differ in the first step, in every run, and the error names neither the cause nor `step.use`.

Right: the program keeps working (D126), or gets an error that names its upgrade step (D127).

Control: it makes no second set.
"""

from harness import CONTROL, expect, main, need
from lib_6801 import error_of


def case(lab):
    flags = "--restarts", 0, "--processes", 3
    host = lab.alone("h", *flags, program="p7508_idle.py", HELD_OUT="" if CONTROL else "1")
    need(host.ended, "the run to end", 60)
    is_told = "step.use" in host.log()
    expect(host.returncode == 0 or is_told, f"the run failed after step {lab.newest()}: {error_of(host)}")


main(case)
