"""A Lightning module halves a buffer, its temperature, in `on_train_epoch_start`. The worker is killed in the middle of
the second of four epochs, and is started again.

Today: the new process halves the job's buffer again, and the job finishes with half the temperature. Nothing warns.

Right: the job trains as the stock trainer does, also through faults (D105, B17).

Cause: `FitRun._enter_epoch` in lightning/_run.py calls the hook in each process that begins inside an epoch.
`after_first_hooks` undoes what that does to the callbacks' state, but nothing undoes what it does to the buffers.

Control: nobody is killed.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    if is_refused(lab.alone("machine", program="p2301_lightning.py", HABIT="anneals", DIES_IN=0 if CONTROL else 7)):
        return
    found = lab.notes("ends")[0]["temperature"]
    expect(found == 0.5**4, f"after four epochs the temperature is {found}, and not {0.5**4}")


main(run)
