"""The Trainer has `save_total_limit=2`, and a callback deletes all but the weights from each checkpoint, to save room.
There is no fault.

Today: no checkpoint is ever deleted, so a long job fills its disk. 0.2.0 and the stock Trainer keep two.

Right: two are left (D105, D126).

Cause: `save_checkpoint` in transformers/_checkpoints.py, since the fix of 3108, rotates only the folders that have a
trainer_state.json.

Control: there is no such callback.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    machine = lab.alone("machine", program="p3510_trainer.py", SLIMS=int(not CONTROL))
    expect(not is_refused(machine), "the job was refused")
    left = sorted(path.name for path in lab.folder.glob("out/checkpoint-*"))
    expect(len(left) == 2, f"the limit of two checkpoints has left {left}")


main(run)
