"""Two workers fine-tune a Llama under the Trainer, with eight samples in a step. The output layer is frozen, as under
LoRA. There is no fault.

Right: workers get whole batches, whatever the loss (D190). With batches of four both work. With the default of one batch
in a step, one of them warns that it is idle, and says what to change.

Control: the output layer is trained.
"""

from lib_4221 import finish

from harness import CONTROL, expect, main


def train(lab, size):
    machine = finish(lab, "machine", "p3501_frozen_head.py", workers=2, FROZEN=int(not CONTROL), SIZE=size)
    sizes = [each["size"] for each in lab.notes("parts")]
    expect(sizes == [size] * (24 // size), f"the batches of {size} were trained as {sizes}")
    busy, has_warned = len(list(lab.folder.glob("parts.*"))), "smaller batch size" in machine.log()
    expect((busy, has_warned) == (8 // size, size == 8), f"{busy} workers were busy, and the warning is {has_warned}")


def two_batches(lab):
    train(lab, 4)


def one_batch(lab):
    train(lab, 8)


main(two_batches, one_batch)
