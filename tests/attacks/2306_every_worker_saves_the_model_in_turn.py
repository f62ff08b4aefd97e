"""A subclass of the Trainer overrides `_save`, and writes only the model. Four workers call `train` and `save_model`,
as the manual says. There is no fault.

Today: each worker takes the writer for lost, and writes the whole model again after 10 to 20 s of silence. So the time
grows with the number of workers.

Right: one worker saves, and each "returns once the files are there" (docs/trainers.md; D191, D126).

Cause: `Trainer.save_model` in transformers/_trainer.py has the others watch only training_args.bin, which the stock
`_save` writes last. Each new draft begins the wait of `_await_another` in _trainers/saving.py anew.

Control: the override calls the stock `_save`.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    habit = "none" if CONTROL else "saves only the model"
    if is_refused(lab.alone("machine", workers=4, program="p2306_trainer.py", HABIT=habit, WORKERS=4, PACE=0.3)):
        return
    saves, seconds = len(lab.notes("saves")), [round(it["seconds"]) for it in lab.notes("ends")]
    expect(saves == 1, f"the model was written {saves} times, and save_model took {seconds} s")


main(run)
