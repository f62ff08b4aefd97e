"""A trainer's hook just before or after the optimizer's step sets a rate, or writes through `.data`.
The worker is killed.

Right: the job resumes after its committed steps (B3, D105), or the hook is refused at once (D198).
The control's hooks change nothing.
"""

from harness import CONTROL, main
from lib_7303 import expect_resume


def lightning_warms_up_by_hand(lab):
    expect_resume(lab, "p7303_lightning.py", "none" if CONTROL else "warms up")


def lightning_clamps_a_gradient(lab):
    expect_resume(lab, "p7303_lightning.py", "none" if CONTROL else "clamps")


def trainer_raises_the_decay(lab):
    expect_resume(lab, "p7303_trainer.py", "none" if CONTROL else "raises the decay")


def trainer_clamps_a_weight(lab):
    expect_resume(lab, "p7303_trainer.py", "none" if CONTROL else "clamps")


main(lightning_warms_up_by_hand, lightning_clamps_a_gradient, trainer_raises_the_decay, trainer_clamps_a_weight)
