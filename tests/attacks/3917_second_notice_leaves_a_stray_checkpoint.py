"""Lightning has `ModelCheckpoint(save_last=True, save_on_exception=True)`. The worker gets a notice before the first
regular checkpoint, and so does its successor. The job is then run to its end.

Today: last.ckpt is right, but a last-v1.ckpt of the second notice's step lies beside it.

Right: there is only last.ckpt, as after one notice (scenario 3906).

Control: there is one notice.
"""

import torch

from harness import CONTROL, expect, main, need
from lib_3905 import PROGRAM, result_of

HABIT = "save on exception"


def run(lab):
    for step in [2] if CONTROL else [2, 5]:
        (lab.folder / "flag.signalled").unlink(missing_ok=True)
        job = lab.alone("job", program=PROGRAM, HABIT=HABIT, AT=step, SIGNAL="SIGTERM")
        need(job.ended, "the worker to leave", 280)
        need((lab.folder / "flag.signalled").exists, "the notice", 0)
    need(lambda: not lab.notes("results"), "a job that is unfinished", 0)
    result_of(lab, "job", HABIT=HABIT)
    steps = {it.name: torch.load(it)["global_step"] for it in sorted((lab.folder / "job-out").glob("last*.ckpt"))}
    expect(steps.get("last.ckpt") == 16, f"last.ckpt is stale after 16 steps: {steps}")
    expect(len(steps) == 1, f"a stray checkpoint is left: {steps}")


main(run)
