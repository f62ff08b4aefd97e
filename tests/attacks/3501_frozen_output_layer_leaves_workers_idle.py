"""Two workers fine-tune a Llama under the Trainer, with its default of one batch in a step. The output layer is frozen,
as under LoRA. There is no fault.

Today: it warns that "this loss is not known to be a mean over the samples", and one worker computes every batch while
all others are idle. 0.2.0 split these batches.

Right: a single batch is split if its loss is a mean over the labels (D190, D126).

Cause: `_makes_pairs` in _trainers/mixing.py takes any product with a matrix that has no gradient for a comparison of
samples, if a part's size divides its width. Here that is the size of the vocabulary.

Control: the output layer is trained.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    options = {"program": "p3501_frozen_head.py", "FROZEN": int(not CONTROL)}
    expect(not is_refused(lab.alone("machine", "--min-workers", 2, workers=2, **options)), "the job was refused")
    sizes = [each["size"] for each in lab.notes("parts")]
    expect(set(sizes) == {4}, f"the batches of 8 were not split: {sizes}")


main(run)
