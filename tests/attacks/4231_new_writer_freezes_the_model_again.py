"""A Trainer's callback freezes the encoder in `on_train_begin`, notes that in a flag, and unfreezes it once after two
steps. Of two workers, the writer is killed in step 5.

Today: the survivor's encoder is frozen for the rest of the job, which ends with other weights, in silence. Under 0.2.0
it ends with the same weights as without a fault.

Right: the kill changes no weight (D105, D126, B17).

Cause: the second `on_train_begin` freezes it again, and since the fix of 3913 `FirstBeginning.repeated` in
transformers/_beginning.py puts the flag back to "not frozen".

Control: the other worker is killed.
"""

from lib_3901 import distance
from lib_4221 import TRAINER, finish

from harness import CONTROL, expect, main


def run(lab):
    calm = finish(lab, "calm", TRAINER, workers=2, HABIT="unfreeze")
    job = finish(lab, "job", TRAINER, workers=2, restarts=1, HABIT="unfreeze", VICTIM="other" if CONTROL else "writer")
    apart = distance(*(lab.notes("results", [each])[0]["weights"] for each in (calm, job)))
    expect(apart < 1e-5, f"the kill has changed a weight by {apart:.2g}")


main(run)
