"""A Trainer's job of 0.3.0 has taken 10 steps on a data set around a mix whose weights change, as in 6809. The operator
upgrades instep, and follows the hints. There is no fault.

Today: the program is refused, with the hint to give the Trainer the mix itself. That program is refused too. Its error
says that the job began under 0.2.0, and asks for `data.in_order(8000)`, which a mix doesn't have.

Right: a job that 0.3.0 saved goes on, as it is or after the upgrade step that its error names (D125, D127).

Control: the job has had the mix itself from the start.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run, run_released

PROGRAM = "p7502_corpus.py"


def case(lab):
    reading = "collator" if CONTROL else "mix"
    run_released(lab, PROGRAM, READING=reading, UNTIL=10)
    last = first = run(lab, PROGRAM, READING=reading, UNTIL=20)
    if first.returncode:
        last = run(lab, PROGRAM, READING="collator", UNTIL=20)
    expect(last.returncode == 0, f"the job can't go on after the upgrade: {error_of(last)}")
    expect(len(lab.notes("items")) >= 20, "the job has not gone on")


main(case)
