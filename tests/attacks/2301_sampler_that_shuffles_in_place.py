"""A Lightning loader has a sampler whose `__iter__` calls `random.shuffle(self.indices)`. The worker is killed in the
middle of the third epoch, and is started again.

Today: the new process draws another order for that epoch, so 9 of 32 items are left out of it, and as many are trained
twice. Nothing warns.

Right: the order follows from the seed and the positions, and no sample is applied twice or skipped (D196, B4).

Cause: `StepLoader._catch_up` in _trainers/loader.py probes the sampler by drawing the last epoch again, and lets that
stand for the next epoch's draw. It had the last epoch's seed, so the list is left in another order for good.

Control: the sampler shuffles a copy.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    habit = "shuffles a copy" if CONTROL else "shuffles in place"
    if is_refused(lab.alone("machine", program="p2301_lightning.py", HABIT=habit, DIES_IN=11)):
        return
    batches = {(it["step"], it["index"]): it["items"] for it in lab.notes("batches") if 9 <= it["step"] <= 12}
    missing = set(range(32)).difference(*batches.values())
    expect(not missing, f"{len(missing)} of 32 items were left out of the third epoch, and as many trained twice")


main(run)
