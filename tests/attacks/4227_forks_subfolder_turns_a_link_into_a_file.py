"""A callback of the Trainer keeps a link to a file of the newest checkpoint, and removes the old one `if is_symlink()`.
The job is forked at step 5, and the same script runs the fork. There is no fault.

Today: every start of the fork fails with `FileExistsError` at its first save. 0.2.0 runs it to the end.

Right: the fork finishes (D105, D126).

Cause: the fix of 4145 covers only links to folders. `make_subfolder` in transformers/_checkpoints.py copies the target
of a link to a file.

Control: the fork has another folder.
"""

from lib_4221 import TRAINER, finish

from harness import CONTROL, instep, main, need


def run(lab):
    old = lab.alone("old", "--keep-every", 5, program=TRAINER, HABIT="link", FOLDER="out")
    need(lambda: old.poll() == 0, "the old job to finish", 280)
    fork = instep("fork", "--from", lab.folder / "old", "--step", 5, "--dir", lab.folder / "new", seconds=90)
    need(lambda: fork.returncode == 0, f"the fork: {fork.stderr}", 0)
    finish(lab, "new", TRAINER, HABIT="link", FOLDER="other" if CONTROL else "out")


main(run)
