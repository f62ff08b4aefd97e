"""A job has gone on to a mix, which has taken its sets up where the job stood in them. The program then begins a new
job from a checkpoint, with `start_step` and the keywords of docs/data.md. There is no fault.

Today: the run exits with 0, but the mix counts from position 0, so its sets jump in mid-pass. A set's `begins_at` and
the `begins_at` of the mix's sampler are both ignored.

Right: the new job goes on with the old one's items (D116, D209, D241), or is refused.

Control: the job itself is resumed.
"""

import shutil

from harness import CONTROL, main
from lib_7501 import run
from lib_7901 import expect_each_once


def go_on(lab, program, step, **settings):
    if not CONTROL:
        shutil.rmtree(lab.folder / "h")
    return run(lab, program, START=0 if CONTROL else step, **settings)


def set_with_begins_at(lab):
    for data, until in ("pages", 10), ("books", 20), ("books and files", 30):
        run(lab, "p7902_phases.py", DATA=data, UNTIL=until)
    expect_each_once(lab, go_on(lab, "p7902_phases.py", 30, DATA="books and files", UNTIL=75), "book", 800)


def sampler_with_begins_at(lab):
    run(lab, "p7902_turns.py", THEN="mix", UNTIL=20)
    expect_each_once(lab, go_on(lab, "p7902_turns.py", 20, THEN="mix", UNTIL=50), "book", 320)


main(set_with_begins_at, sampler_with_begins_at)
