"""Loops that look like sound ones, and would give a wrong model. Each is refused until it says what it means."""

import contextlib

import pytest
import torch
from torch import nn

import instep
import instep.torch
from harness import log
from in_process import run_here


def train(habit, until, is_upgraded=False):
    torch.manual_seed(0)
    model = nn.Sequential(nn.utils.spectral_norm(nn.Linear(6, 6)), nn.Dropout(0.0))
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1) as job:
        for step in job.steps(until):
            if habit == "sets an attribute once" and (step.number >= 2 if is_upgraded else step.number == 2):
                model[1].p = 1.0
            model(torch.ones(6)).sum().backward()
            step.commit()
            if habit == "evaluates in training mode":
                with torch.no_grad(), job.evaluation() if is_upgraded else contextlib.nullcontext():
                    model(torch.ones(6))
    log("ended", weight=model[0].weight_orig.tolist())


@pytest.mark.parametrize(
    ("habit", "ends", "error"),
    [
        ("sets an attribute once", [4], r"reads model\.1\.p"),
        ("sets an attribute once", [2, 4], r"reads model\.1\.p"),
        ("evaluates in training mode", [2], r"buffer 0\.weight_u was changed"),
    ],
)
def test_it_is_refused_before_a_restart_can_change_the_model(cluster, habit, ends, error):
    with pytest.raises(instep.UsageError, match=error):
        for until in ends:
            run_here(cluster, train, {"habit": habit, "until": until})
    assert len(cluster.events("ended")) == len(ends) - 1


@pytest.mark.parametrize("habit", ["neither", "sets an attribute once", "evaluates in training mode"])
def test_a_resumed_job_ends_like_an_unbroken_one(cluster, habit):
    for name, until in ("unbroken", 4), ("resumed", 2), ("resumed", 4):
        run_here(cluster, train, {"habit": habit, "until": until, "is_upgraded": True}, folder=name)
    unbroken, _, resumed = cluster.events("ended")
    assert resumed.weight == unbroken.weight


def test_a_gan_that_neither_freezes_nor_detaches_is_refused():
    model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 1))
    optimizers = [torch.optim.SGD(half.parameters()) for half in model]
    with pytest.raises(instep.UsageError, match="shared_losses="), instep.torch.join(model, optimizers, batch=1) as job:
        for step in job.steps(6):
            sign = 1 if step.number % 2 else -1
            (sign * model(torch.ones(3))).sum().backward()
            step.commit()
    assert job.applied == 0
