"""Under 0.3.0 a job trains a quarter of its pages, and changes to books with `begins_at`. It is upgraded, and takes
steps with its own program. Later it mixes the pages in again. There is no fault.

Today: the run exits with 0, but the pages begin their first pass again, in the same order. The job knows the set, has
no place for it, and takes it for a new one.

Right: the pages go on where the job stands in them (D125, D241, D295), or the mix is refused.

Control: this version takes the first steps too.
"""

from harness import CONTROL, main
from lib_7501 import run, run_released
from lib_7901 import expect_each_once

PROGRAM = "p7902_phases.py"


def case(lab):
    for data, until in ("pages", 10), ("books", 20):
        (run if CONTROL else run_released)(lab, PROGRAM, DATA=data, UNTIL=until)
    run(lab, PROGRAM, DATA="books", UNTIL=22)
    expect_each_once(lab, run(lab, PROGRAM, DATA="books and pages", UNTIL=85), "page", 640)


main(case)
