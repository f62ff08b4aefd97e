"""The Trainer trains Whisper with its SpecAugment, which draws from `numpy.random` in the forward pass, as Wav2Vec2 and
the usual mixup do. It runs on one worker, and on two. There is no fault.

Today: both workers draw the same masks in every step, and the model differs from that of one worker. A joiner or a
restarted worker would begin with the masks of step 1 again.

Right: each batch's augmentations follow from the seed and the positions, and not from the worker (D196, trainers.md).

Cause: `Run.seed_for` in _trainers/run.py seeds only PyTorch. `random` and `numpy.random` are seeded only while a batch
is fetched, and in an evaluation.

Control: there is only dropout.
"""

import numpy as np
from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    options = {"program": "p2703_masks.py", "MASKS": int(not CONTROL)}
    machines = [lab.alone(f"machine{count}", "--min-workers", count, workers=count, **options) for count in (1, 2)]
    expect(not is_refused(*machines), "the job was refused")
    one, two = (np.array(lab.notes("ends", [it])[0]["moves"]) for it in machines)
    counts = [len({str(mask["frames"]) for mask in lab.notes("masks", [it])}) for it in machines]
    error = np.linalg.norm(one - two) / np.linalg.norm(one)
    expect(error < 0.001, f"the model depends on the number of workers, by {error:.0%}; distinct masks: {counts}")


main(run)
