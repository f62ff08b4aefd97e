"""Two workers train under Lightning. `on_train_epoch_end` averages the epoch's loss as under DDP: it divides a sum by
`strategy.reduce` by `trainer.world_size`. All samples are equal, so every worker has the same loss. There is no fault.

Today: the result is the loss times the number of workers, and so changes with each resize. Nothing warns. 0.2.0 gave
the loss.

Right: it is the loss (D105, D126), or the program is refused.

Cause: `InstepStrategy.reduce` in lightning/_strategy.py adds up all workers' values, while `world_size` stays 1.

Control: it logs a mean with `sync_dist`.
"""

import math

from lib_1401 import is_refused

from harness import CONTROL, expect, main, need


def run(lab):
    habit = "mean" if CONTROL else "sum by world_size"
    if not is_refused(lab.alone("job", "--min-workers", 2, workers=2, program="p4149_baseline.py", HABIT=habit)):
        need(lambda: lab.notes("epochs"), "the epochs' losses", 0)
        for epoch in lab.notes("epochs"):
            own, mean = epoch["own"], epoch["mean"]
            expect(math.isclose(own, mean, rel_tol=1e-3), f"each worker's loss is {own:.3}, and their mean {mean:.3}")


main(run)
