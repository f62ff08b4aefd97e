"""A Lightning job saves every fourth step into `out/first`, and ends at step 6. It is forked there, and the fork saves
into `out`.

Today: the fork's first save deletes the old job's only checkpoint.

Right: "a fork deletes no checkpoint of the old job, unless you give both the same `dirpath`" (docs/trainers.md, D109).

Cause: a fork takes the old job's `best_model_path`, and Lightning deletes that anywhere below its `dirpath`.
`_choose_folder` in lightning/_outputs.py, the fix of 2304, protects it only if the fork gives no `dirpath`.

Control: the fork saves into `out/second`.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, instep, main, need

PROGRAM = "p3205_checkpoints.py"


def run(lab):
    need(lab.alone("old", program=PROGRAM, FOLDER="out/first", STEPS=6).ended, "the old job to end", 200)
    before = list((lab.folder / "out/first").glob("*.ckpt"))
    fork = instep("fork", "--from", lab.folder / "old", "--step", 6, "--dir", lab.folder / "new", seconds=90)
    need(lambda: before and fork.returncode == 0, f"a checkpoint and the fork: {fork.stderr}", 0)
    if is_refused(lab.alone("new", program=PROGRAM, FOLDER="out/second" if CONTROL else "out")):
        return
    lost = [path.name for path in before if not path.exists()]
    expect(not lost, f"the fork has deleted the old job's {lost}")


main(run)
