"""Two workers read `from_tokens(..., window=64)`, and mask each row in place after copying it as the labels. One is
killed, so that the survivor computes a step again.

Today: the first read of a position gives a new array, and without a fault the program is right. The second gives the
same object again, with the mask in it, so the step is committed with wrong labels. Likewise a row of `from_parquet` or
`from_huggingface` is normalised twice, or lacks the key that a collator has popped. Without `window`, it takes the
default `micro_batch=1`.

Right: a position has the same item on every worker and in every run (D116), and a fault costs no right answer (B17).

Cause: `Shards.__getitem__` in python/instep/data/_shards.py hands out the objects of `_Reader.window`, and keeps them
for later reads.

Control: the loop masks the copy.
"""

import numpy as np

from harness import CONTROL, expect, main, need


def step_that_comes_again(lab):
    np.save(lab.folder / "tokens.npy", np.arange(1, 8193, dtype=np.uint16))
    machine = lab.alone("machine", "--restarts", 0, workers=2, program="p2105_masking.py", SOUND=int(CONTROL))
    need(machine.ended, "the run to end")
    need(lambda: len(lab.notes("ends")) == 1, "one worker to finish", 0)
    count = lab.notes("ends")[0]["masked_labels"]
    expect(not count, f"{count} rows were trained with the changes of an earlier attempt")


main(step_that_comes_again)
