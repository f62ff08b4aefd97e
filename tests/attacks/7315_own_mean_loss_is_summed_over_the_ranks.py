"""A script has run under DDP on four ranks, without accumulation. Its own `compute_loss` or `training_step` takes a
batch's mean. It moves to instep with four times its batch as `global_batch`, as the manual says.

Right: the gradient is the mean over that batch, as under DDP and in one stock process with all of it (D105), or the
script is refused. The controls override nothing.
"""

from harness import CONTROL, main
from lib_7314 import compare


def own_loss(lab):
    compare(lab, {"SIZE": 8}, OVERRIDE="none" if CONTROL else "loss", SIZE=2)


def own_step(lab):
    compare(lab, {"SIZE": 8}, OVERRIDE="none" if CONTROL else "accelerator", SIZE=2)


def own_penalty(lab):
    """Only the added term is multiplied, so the objective changes, and not just its scale."""
    compare(lab, {"SIZE": 8}, OVERRIDE="none" if CONTROL else "penalty", SIZE=2)


main(own_loss, own_step, own_penalty)
