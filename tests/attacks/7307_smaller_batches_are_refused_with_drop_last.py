"""To use more workers, a trainer's job keeps its `global_batch` and halves its loader's batches, as the manual and the
warning of an idle worker say. The loader has `drop_last=True`.

Right: the job goes on (D330). The control's loader drops nothing.
"""

import re

from harness import CONTROL, expect, main, need


def halve(lab, kind):
    for size, until in (8, 3), (4, 9):
        machine = lab.alone(
            "job", program="p7307_batches.py", KIND=kind, SIZE=size, UNTIL=until, DROP_LAST=int(not CONTROL)
        )
        need(machine.ended, "the run to end", 200)
        said = re.findall(r"StateMismatch: (.*\n.*)", machine.log())[-1:] or machine.complaints()[-1:]
        expect(not machine.poll(), f"the run with batches of {size} failed: {said}")


def lightning(lab):
    halve(lab, "lightning")


def trainer(lab):
    halve(lab, "trainer")


main(lightning, trainer)
