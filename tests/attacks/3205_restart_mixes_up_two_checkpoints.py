"""Lightning has two checkpoint callbacks in one folder: one saves by time, and one keeps the best `val_loss`. Both save
after step 8, an epoch's last. The worker is killed in step 9, and is started again.

Today: the second callback overwrites the first one's file, and later deletes it. The first forgets that save, and
finishes with a `best_model_path` that does not exist.

Right: after a restart the last step's checkpoints are made again, under the same names (D191, D192).

Cause: `repeat_saves` in lightning/_checkpoints.py, the fix of 2305, comes after the other callback's save. `_is_taken`
calls any file with this step's stamp free, even if the stamp is another callback's. So that stamp is lost unread.

Control: nobody is killed.
"""

from pathlib import Path

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    if is_refused(lab.alone("machine", program="p3205_checkpoints.py", BY_TIME=1, DIES_IN=0 if CONTROL else 9)):
        return
    best = sorted(Path(path).name for path in lab.notes("ends")[0]["best"])
    files = sorted(path.name for path in (lab.folder / "out").iterdir())
    expect(files == best, f"the callbacks' best paths name {best}, but the folder has {files}")


main(run)
