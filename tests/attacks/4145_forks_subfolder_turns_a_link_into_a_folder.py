"""A callback of the Trainer keeps a link `latest` to the newest checkpoint in `args.output_dir`. The job is forked at
step 5, and the same script runs the fork. There is no fault.

Today: every start of the fork fails with `IsADirectoryError` at its first save. 0.2.0 ran it to the end.

Right: the fork finishes (D105, D126).

Cause: since the fix of 3702, `make_subfolder` in transformers/_checkpoints.py makes an empty folder for whatever
`is_dir`, which a link to a checkpoint is too.

Control: the fork has another folder.
"""

from lib_1401 import errors_of
from lib_4141 import PROGRAM

from harness import CONTROL, expect, instep, main, need


def run(lab):
    old = lab.alone("old", "--keep-every", 5, program=PROGRAM, HABIT="link", FOLDER="out")
    need(lambda: old.poll() == 0, "the old job to finish", 280)
    fork = instep("fork", "--from", lab.folder / "old", "--step", 5, "--dir", lab.folder / "new", seconds=90)
    need(lambda: fork.returncode == 0, f"the fork: {fork.stderr}", 0)
    new = lab.alone("new", "--restarts", 0, program=PROGRAM, HABIT="link", FOLDER="other" if CONTROL else "out")
    need(new.ended, "the fork to end", 280)
    expect(new.poll() == 0, f"the fork's callback can't replace its link: {errors_of(new)[:1]}")


main(run)
