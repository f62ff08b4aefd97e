"""A Lightning validation has `ranks = self.trainer.world_size`, and flattens what `all_gather` gives `if ranks > 1`, as
Lightning's manual asks. There is one worker and no fault.

Today: its softmax runs over the rows, so a confidence of 1 becomes 0.25, in silence. Stock Lightning and 0.2.0 give 1.

Right: it gives 1, or an error that names the upgrade (D105, D126, D127).

Cause: since the fix of 3915, lightning/_gathering.py adds a dimension although `world_size` is 1, unless it finds the
comparison's words in the source.

Control: the strategy has `gather_dim=False`.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    if not is_refused(lab.alone("job", program="p4230_gathers.py", **{"NO_GATHER_DIM": 1} if CONTROL else {})):
        values = {each["value"] for each in lab.notes("confidences")}
        expect(values == {1}, f"the gathered confidence is {values}")


main(run)
