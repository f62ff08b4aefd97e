"""The program of 7304, whose `LambdaLR` reads Lightning's `global_step`, is killed under 0.3.0.

Right: this version resumes it, since the changelog says so of any job, "even if they were killed" (D125).
Control: this version takes the first steps too.
"""

from harness import expect, main, need
from lib_7605 import start_released


def expect_finished(host):
    need(host.ended, "the run to end", 120)
    said = [line.partition("waiting for ")[2].partition(":")[0] for line in host.complaints() if "can replay" in line]
    expect(not host.returncode, f"the job waits for {said[-1:] or host.complaints()[-1:]}")


def schedule_reads_the_step(lab):
    need(start_released(lab, "p7303_lightning.py", HABIT="reads the step").ended, "the kill", 120)
    need(lambda: lab.notes("kills"), "the kill", 1)
    expect_finished(lab.alone("job", program="p7303_lightning.py", HABIT="reads the step"))


main(schedule_reads_the_step)
