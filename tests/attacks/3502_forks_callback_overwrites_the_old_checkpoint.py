"""A callback of the Trainer adds weights to each checkpoint in `on_save`. It finds the folder as the library's own
callbacks do, from `args.output_dir` and the step. The job is forked at step 5, and the same script runs the fork.

Today: the fork's callback overwrites that file in the old job's checkpoint-8, and the fork's own lacks it. Nothing
warns. At a step that the old job has not saved, the callback fails, since the folder is missing.

Right: a fork in the old job's folder leaves that job's checkpoints alone (docs/trainers.md, D162, D197).

Cause: `Trainer._get_output_dir` in transformers/_trainer.py moves the checkpoints to `_fork-*`, but the callbacks still
get the old `args.output_dir`.

Control: the fork has another folder.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, instep, main, need

OPTIONS = {"program": "p3502_on_save.py", "STEPS": 8}


def run(lab):
    need(lab.alone("old", "--keep-every", 5, FOLDER="out", **OPTIONS).ended, "the old job to end", 200)
    before = {path: path.read_bytes() for path in lab.folder.glob("out/checkpoint-*/*")}
    fork = instep("fork", "--from", lab.folder / "old", "--step", 5, "--dir", lab.folder / "new", seconds=90)
    need(lambda: before and fork.returncode == 0, f"a checkpoint and the fork: {fork.stderr}", 0)
    expect(not is_refused(lab.alone("new", FOLDER="other" if CONTROL else "out", **OPTIONS)), "the fork was refused")
    changed = [f"{path.parent.name}/{path.name}" for path, data in before.items() if path.read_bytes() != data]
    expect(not changed, f"the fork has overwritten the old job's {changed}")


main(run)
