"""A callback of the Trainer appends each log to a file in `args.output_dir`, which the Trainer makes when it is built.
The job is forked at step 5, and the same script runs the fork. There is no fault.

Today: every start of the fork fails with `FileNotFoundError` at its first log. 0.2.0 ran it to the end.

Right: the fork finishes (D105, D126).

Cause: since the fix of 3502, `TrainerRun.read_notes` in transformers/_run.py points `args.output_dir` at the subfolder
`_fork-*`, which nothing makes before the first checkpoint.

Control: the fork has another folder.
"""

from lib_1401 import errors_of

from harness import CONTROL, expect, instep, main, need

PROGRAM = "p3702_log_file.py"


def run(lab):
    need(lab.alone("old", "--keep-every", 5, program=PROGRAM, FOLDER="out").ended, "the old job to end", 200)
    fork = instep("fork", "--from", lab.folder / "old", "--step", 5, "--dir", lab.folder / "new", seconds=90)
    need(lambda: fork.returncode == 0, f"the fork: {fork.stderr}", 0)
    new = lab.alone("new", program=PROGRAM, FOLDER="other" if CONTROL else "out")
    need(lambda: new.ended() or new.log().count("FileNotFoundError: ") > 2, "the fork to end", 200)
    expect(new.poll() == 0, f"the fork's callback can't write its log: {errors_of(new)[:1]}")


main(run)
