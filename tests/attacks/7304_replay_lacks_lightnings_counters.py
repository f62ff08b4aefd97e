"""Under Lightning, a hook of the optimizer reads `current_epoch`, or a `LambdaLR` reads `global_step`.
The worker is killed.

Such a hook is what the refusal of a change in `on_before_optimizer_step` tells the user to write.

Right: the job resumes after its committed steps (B3, D105), or the program is refused at once. The control has the same
hook and scheduler, which read no counter of Lightning's.
"""

from harness import CONTROL, main
from lib_7303 import expect_resume


def hook_reads_the_epoch(lab):
    expect_resume(lab, "p7303_lightning.py", "reads nothing" if CONTROL else "reads the epoch")


def schedule_reads_the_step(lab):
    expect_resume(lab, "p7303_lightning.py", "reads nothing" if CONTROL else "reads the step")


main(hook_reads_the_epoch, schedule_reads_the_step)
