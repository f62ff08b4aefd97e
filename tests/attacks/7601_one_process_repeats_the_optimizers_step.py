"""A hand-written optimizer of a sharded model calls `full_tensor()`. In every fifth step, process 0 prints the time.
Nothing of that is stored.

Today: process 0 has taken a new branch, so it takes step 5 twice, and waits in a collective that the other never calls.

Right: the job ends with the model of one plain process, as under 0.3.0 (B8, D126). Control: both processes print.
"""

from harness import CONTROL, expect, main, until
from lib_6301 import expect_plain_model, start

PROGRAM = "p7601_reports.py"


def scenario(lab):
    host = start(lab, PROGRAM, UNTIL=12, TRIGGER=not CONTROL)
    until(lambda: lab.newest() or host.ended(), 90)
    expect(until(host.ended, 30), f"the job stands still after step {lab.newest()}")
    expect(not host.returncode, f"the job failed after step {lab.newest()}: {host.complaints()[-3:]}")
    expect_plain_model(lab, PROGRAM, "after 12 steps", UNTIL=12)


main(scenario)
