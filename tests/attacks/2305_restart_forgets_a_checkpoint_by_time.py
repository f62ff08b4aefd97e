"""Lightning saves with `ModelCheckpoint(train_time_interval=...)`, which falls due after steps 3 and 6 of 8. The worker
is killed in step 7, and is started again.

Today: the job has forgotten the second checkpoint, whose save deleted the first. It finishes with a `best_model_path`
that does not exist.

Right: after a restart the last step's checkpoint is made again, and the callback's state is the job's (D191, D192).

Cause: the callback's state after a step is saved only with the next. `Checkpoints` in lightning/_checkpoints.py reads
the stamps only once the callback has decided to save, and the new process's clock says that no save is due.

Control: nobody is killed.
"""

from pathlib import Path

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    settings = {"HABIT": "saves by time", "EPOCHS": 2, "DIES_IN": 0 if CONTROL else 7}
    if is_refused(lab.alone("machine", program="p2301_lightning.py", **settings)):
        return
    best, files = Path(lab.notes("ends")[0]["best"]), sorted(path.name for path in (lab.folder / "out").iterdir())
    expect(files == [best.name], f"best_model_path names {best.name}, but the folder has {files}")


main(run)
