"""The forward pass keeps a running mean in a module's extra state. One batch has an infinite input, so its step is
skipped.

Today: the mean of the skipped step is committed, so every later step is skipped too, also after a restart. Under DiLoCo
0.2.0 trained on.

Right: as for a buffer, what has overflowed in a skipped step is not kept (D120, D126).

Cause: `ExtraStateEdits.apply` in torch/_extra_state_edits.py and `LocalTraining._optimize` in torch/_local_training.py
keep the extra state of a skipped step. `Buffers.apply` and `Buffers.adopt_skipped` leave out what has overflowed.

Control: the mean is a buffer.
"""

import math

from lib_4121 import weights

from harness import CONTROL, expect, main


def train(lab, local_steps):
    settings = {"HABIT": "mean_buffer" if CONTROL else "mean", "LOCAL_STEPS": local_steps, "BAD": 22}
    before = weights(lab, "job", LAST=24, **settings)
    mean = lab.notes("weights")[-1]["mean"]
    expect(weights(lab, "job", LAST=32, **settings) != before, f"no later step has trained, and the mean is {mean}")
    expect(all(map(math.isfinite, mean)), f"the job has saved the mean {mean}")


def under_diloco(lab):
    train(lab, 4)


def with_a_compiled_block(lab):
    train(lab, 0)


main(under_diloco, with_a_compiled_block)
