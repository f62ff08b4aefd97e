"""Lightning has `ModelCheckpoint(save_last=True, save_on_exception=True)`, as is usual on preemptible machines. The
worker gets a notice before the first regular checkpoint, and the job is then run to its end.

Today: last.ckpt has the step of the notice for ever, and the final model is in last-v1.ckpt.

Right: last.ckpt has the last step, as without a fault, and as when stock Lightning resumes from it (D105, D191, D192).

Cause: the `SystemExit` of `Run.train` reaches `on_exception` when the job is closed. `InstepStrategy.save_checkpoint`
then writes without a stamp, and the job never learns that the name is its own.

Control: it doesn't save on an exception.
"""

import torch
from lib_3905 import PROGRAM, result_of

from harness import CONTROL, expect, main, need


def run(lab):
    habit = "" if CONTROL else "save on exception"
    first = lab.alone("job", program=PROGRAM, HABIT=habit, AT=2, SIGNAL="SIGTERM")
    need(lambda: first.ended() and "this worker is preempted" in first.log(), "the worker to leave", 280)
    if result_of(lab, "job", HABIT=habit):
        steps = {it.name: torch.load(it)["global_step"] for it in sorted((lab.folder / "job-out").glob("last*.ckpt"))}
        expect(steps.get("last.ckpt") == 16, f"last.ckpt is stale after 16 steps: {steps}")


main(run)
