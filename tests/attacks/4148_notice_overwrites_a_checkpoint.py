"""A Lightning job with `save_on_exception` gets a notice in its second epoch, and is started again. Its checkpoints'
names have no step. It is a fork in the old job's folder, or its best checkpoint is that of the first epoch.

Today: the fork writes over the old job's epoch=1.ckpt. The other job writes over best.ckpt, and ends with that file as
its `best_model_path`, although it now has weights that were never validated. Nothing warns.

Right: a fork leaves the old job's checkpoints alone (D109), and a notice doesn't change the best model (D105).

Cause: `ModelCheckpoint.on_exception` takes a name without asking whether it is free, and runs after the job is closed.
`InstepStrategy.save_checkpoint` in lightning/_strategy.py then writes there.

Control: there is no notice.
"""

from lib_4146 import step_of, train, train_through_notice

from harness import expect, instep, main, need


def fork_in_the_same_folder(lab):
    train(lab, "old", "--keep-every", 8, FILE="{epoch}", KEEPS=-1)
    before = {path: path.read_bytes() for path in (lab.folder / "out").iterdir()}
    fork = instep("fork", "--from", lab.folder / "old", "--step", 8, "--dir", lab.folder / "new", seconds=90)
    need(lambda: fork.returncode == 0, f"the fork: {fork.stderr}", 0)
    train_through_notice(lab, "new", 10, FILE="{epoch}", KEEPS=-1)
    changed = [path.name for path, data in before.items() if not path.exists() or path.read_bytes() != data]
    expect(not changed, f"the fork has replaced the old job's {changed}")


def best_checkpoint(lab):
    train_through_notice(lab, "job", 10, FILE="best")
    step = step_of(lab.notes("results")[0]["best"])
    expect(step == 8, f"the best checkpoint is of step {step}, and the best validation was at step 8")


main(fork_in_the_same_folder, best_checkpoint)
