"""Under `batch=`, a program reads a new set from its `begins_at` on, and the earlier positions from the old set, as
docs/data.md says. A worker is lost in the step that crosses that position, and the other one after it.

Today: the restarted worker has only owed positions in its first step, and so reads only the old set. That counts as its
statement, and it gets `StateMismatch`. So does every later run.

Right: the job goes on (D28, D32), as under 0.3.0.

Control: the second worker stays.
"""

from harness import CONTROL, expect, main, need
from lib_6801 import error_of

PROGRAM = "p7507_two_sets.py"


def case(lab):
    (lab.folder / "flag.loss").touch()
    first = lab.alone("h", "--restarts", 0, workers=2, program=PROGRAM, SECOND_LOSS="" if CONTROL else "1")
    need(first.ended, "the first run to end")
    for _ in range(3):
        host = lab.alone("h", "--restarts", 0, program=PROGRAM)
        need(host.ended, "a later run to end")
    expect(host.returncode == 0, f"three runs have failed after step {lab.newest()}: {error_of(host)}")


main(case)
