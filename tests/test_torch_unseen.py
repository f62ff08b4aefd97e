"""Loops that give a wrong model, and that the adapter can't tell from sound ones."""

import pytest
import torch
from torch import nn

import instep
import instep.torch
from harness import log


def train(habit, until):
    torch.manual_seed(0)
    model = nn.Sequential(nn.utils.spectral_norm(nn.Linear(6, 6)), nn.Dropout(0.0))
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1) as job:
        for step in job.steps(until):
            if habit == "sets an attribute once" and step.number == 2:
                model[1].p = 1.0
            model(torch.ones(6)).sum().backward()
            step.commit()
            if habit == "evaluates in training mode":
                with torch.no_grad():
                    model(torch.ones(6))
    log("ended", weight=model[0].weight_orig.tolist())


@pytest.mark.parametrize(
    "habit",
    [
        "neither",
        pytest.param("sets an attribute once", marks=pytest.mark.xfail(reason="the loop may have put it back")),
        pytest.param("evaluates in training mode", marks=pytest.mark.xfail(reason="no step has those statistics")),
    ],
)
def test_a_resumed_job_ends_like_an_unbroken_one(cluster, habit):
    for name, until in ("unbroken", 4), ("resumed", 2), ("resumed", 4):
        cluster.finish(cluster.host(train, 1, {"habit": habit, "until": until}, dir=cluster.dir / name))
    unbroken, _, resumed = cluster.events("ended")
    assert resumed.weight == unbroken.weight


@pytest.mark.xfail(reason="a model with two losses and two optimizers has the same backward passes")
def test_a_gan_that_neither_freezes_nor_detaches_is_refused():
    model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 1))
    optimizers = [torch.optim.SGD(half.parameters()) for half in model]
    with pytest.raises(instep.UsageError), instep.torch.join(model, optimizers, batch=1) as job:
        for step in job.steps(6):
            sign = 1 if step.number % 2 else -1
            (sign * model(torch.ones(3))).sum().backward()
            step.commit()
