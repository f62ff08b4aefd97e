"""A job reads its old set before `begins_at`, and the new one from there, as docs/data.md says. That position lies
within a worker's samples. Later the new set goes into a mix. There is no fault.

Today: the step that crosses it counts as a shuffle, since its first sample is not read from the new set. The job has
then lost that set's place for good, so it refuses the mix, and ignores new batch sizes.

Right: the mix takes the set up where the job stands in it (D207, D208, D295).

Control: `begins_at` is the first position of a step.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run

PROGRAM, BEGINS_AT = "p7910_crossing.py", 192 if CONTROL else 200


def case(lab):
    run(lab, PROGRAM, BEGINS_AT=BEGINS_AT, UNTIL=20)
    host = run(lab, PROGRAM, BEGINS_AT=BEGINS_AT, UNTIL=30, MIX=1)
    expect(host.returncode == 0, f"the set can't go into a mix: {error_of(host)}")


main(case)
