"""A Trainer's `output_dir` has labels.txt as a link to assets/labels.txt, and a callback reads it at each save. The job
is forked at step 5, and the same script runs the fork. There is no fault.

Today: every start of the fork fails with `FileNotFoundError` at its first save. 0.2.0 runs it to the end.

Right: the fork finishes (D105, D126).

Cause: since the fix of 4227, `make_subfolder` in transformers/_checkpoints.py leaves out a link whose target it has not
copied, and it copies no file of an inner folder. Before that it copied the link's target.

Control: labels.txt is a plain file.
"""

from lib_4221 import finish

from harness import CONTROL, instep, main, need

PROGRAM = "p4245_linked_labels.py"


def run(lab):
    (lab.folder / "out/assets").mkdir(parents=True)
    (lab.folder / "out" / ("labels.txt" if CONTROL else "assets/labels.txt")).write_text("even\nodd\n")
    if not CONTROL:
        (lab.folder / "out/labels.txt").symlink_to("assets/labels.txt")
    old = lab.alone("old", "--keep-every", 5, program=PROGRAM)
    need(lambda: old.poll() == 0, "the old job to finish", 280)
    fork = instep("fork", "--from", lab.folder / "old", "--step", 5, "--dir", lab.folder / "new", seconds=90)
    need(lambda: fork.returncode == 0, f"the fork: {fork.stderr}", 0)
    finish(lab, "new", PROGRAM)


main(run)
