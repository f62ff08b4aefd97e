"""For the scenarios that give a notice to a Lightning job with `save_on_exception`."""

import torch

from harness import CONTROL, need

PROGRAM = "p4146_notice.py"


def train(lab, name, *flags, **settings):
    job = lab.alone(name, *flags, program=PROGRAM, **settings)
    need(lambda: job.poll() == 0, f"{name} to end", 280)


def train_through_notice(lab, name, step, **settings):
    """The control has no notice."""
    if not CONTROL:
        train(lab, name, AT=step, **settings)
    train(lab, name, **settings)


def step_of(path):
    return torch.load(path)["global_step"]
