"""A program trains on pages through their sampler, takes ten steps on data of its own, and returns to the pages. A
later run leaves out the phases that are over. It is restarted at the end of the first. There is no fault.

Today: the run exits with 0, but the pages have moved on by the positions of the ten steps. Only a process that has
made a sampler pauses the job's set, so the plan depends on where the restart falls.

Right: the sampler goes on where it stopped (D116, D305), so its pass has each page once.

Control: it is restarted one step later.
"""

from harness import CONTROL, main
from lib_7501 import run
from lib_7901 import expect_each_once

PROGRAM = "p7902_turns.py"


def case(lab):
    run(lab, PROGRAM, THEN="pause", SKIP=1, UNTIL=11 if CONTROL else 10)
    expect_each_once(lab, run(lab, PROGRAM, THEN="pause", SKIP=1, UNTIL=50), "page", 640)


main(case)
