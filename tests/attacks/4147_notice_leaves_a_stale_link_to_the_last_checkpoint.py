"""A Lightning job with `save_last="link"` and `save_on_exception` gets a notice before its first checkpoint, and is
started again.

Today: last.ckpt stays at the notice's step for good, and the job's last one is last-v1.ckpt. So it was under 0.2.0.

Right: last.ckpt is the newest checkpoint, as with `save_last=True` since the fix of 3906 (D105, D192).

Cause: `Checkpoints.stamped_after_exception` in lightning/_checkpoints.py stamps only a file that is saved as
last.ckpt. The link leads to one without a stamp, which counts as an earlier experiment's.

Control: there is no notice.
"""

from lib_4146 import step_of, train_through_notice

from harness import expect, main


def run(lab):
    train_through_notice(lab, "job", 3, LAST="link", KEEPS=-1)
    step, last = step_of(lab.folder / "out/last.ckpt"), lab.notes("results")[0]["steps"]
    expect(step == last, f"last.ckpt is of step {step}, and the job has ended at step {last}")


main(run)
