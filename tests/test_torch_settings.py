"""A loop that sets a dropout rate or `training` once, and workers that were not there when it did."""

import os

import pytest
import torch
from torch import nn

import instep.torch
from harness import await_flag, local_rank, log

LAST = 8


class Habits:
    """Each layer has another. None of them makes a first change in step 3 or 6, after which the tests stop."""

    def __init__(self):
        names = "once frozen decaying for_a_while by_callback in_each_step put_back evaluated for_an_epoch".split()
        self.layers = nn.ModuleDict({name: nn.Dropout(0.5) for name in names})
        self.has_evaluated = False

    def before_an_epoch(self):
        self.layers.for_an_epoch.train()

    def before_forward(self, number):
        layers = self.layers
        if number == 1:
            layers.once.p = 0.25
            layers.frozen.eval()
            layers.for_a_while.eval()
            layers.for_an_epoch.eval()
        if number == 5:
            layers.for_a_while.train()
        layers.decaying.p *= 0.9
        layers.in_each_step.p = 0.1 * (number % 3)
        if number % 3 == 0:
            layers.put_back.eval()
        if self.has_evaluated:
            layers.evaluated.train()

    def after_backward(self):
        self.layers.evaluated.eval()
        self.has_evaluated = True

    def after_advance(self):
        self.layers.put_back.train()

    def on_apply(self, update):
        if update.step == 2:
            self.layers.by_callback.p = 0.75

    def read(self):
        return {name: [layer.training, layer.p] for name, layer in self.layers.items()}


def train(until, killed_in=None, has_a_meter=False):
    habits = Habits()
    model = nn.ModuleDict({"linear": nn.Linear(2, 1), "habits": habits.layers})
    if has_a_meter and local_rank() == 1:
        model["meter"] = nn.Identity()
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    options = {"extra_state": {"ballast": nn.Linear(1024, 1024)}, "on_apply": habits.on_apply}
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, **options) as job:
        for end in 6, LAST:
            habits.before_an_epoch()
            for step in job.steps(min(end, until)):
                if step.number == killed_in:
                    log("waiting")
                    await_flag("never")
                habits.before_forward(step.number)
                log("trained", number=step.number, settings=habits.read())
                model.linear(torch.ones(2)).sum().backward()
                habits.after_backward()
                step.commit()
                habits.after_advance()


def check_like_an_unbroken_job(cluster):
    cluster.finish(cluster.host(train, 1, {"until": LAST}, dir=cluster.dir / "unbroken"))
    events = cluster.events("trained")
    unbroken = {event.number: event.settings for event in events[-LAST:]}
    assert {event.number for event in events[:-LAST]} == set(unbroken)
    for event in events:
        assert event.settings == unbroken[event.number], event.number


@pytest.mark.xfail(raises=AssertionError, reason="see journal/bugs/torch-loops-that-look-sound.md")
@pytest.mark.parametrize("stop", [3, 6])
@pytest.mark.parametrize("how", ["ended", "killed"])
def test_a_resumed_job_trains_with_the_settings_of_an_unbroken_one(cluster, how, stop):
    directory = cluster.dir / "job"
    if how == "ended":
        cluster.finish(cluster.host(train, 1, {"until": stop}, dir=directory))
    else:
        killed = cluster.host(train, 1, {"until": LAST, "killed_in": stop + 1}, dir=directory)
        cluster.wait_events("waiting")
        killed.kill()
    cluster.finish(cluster.host(train, 2, {"until": LAST}, dir=directory))
    check_like_an_unbroken_job(cluster)


def test_one_worker_may_have_a_module_more(cluster):
    cluster.finish(cluster.host(train, 2, {"until": LAST, "has_a_meter": True}, dir=cluster.dir / "job"))
    check_like_an_unbroken_job(cluster)


def train_and_put_back(until):
    model = nn.Sequential(nn.Linear(2, 1), nn.Dropout(0.5))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        for step in job.steps(until):
            if step.number == 1:
                model[1].p = 0.25
            log("trained", rate=model[1].p)
            model(torch.ones(2)).sum().backward()
            step.commit()
            if step.number == 2:
                model[1].p = 0.5


def test_a_change_after_the_last_step_before_a_restart_is_kept(cluster):
    for until in 2, 3:
        cluster.finish(cluster.host(train_and_put_back, 1, {"until": until}, dir=cluster.dir / "job"))
    assert [event.rate for event in cluster.events("trained")] == [0.25, 0.25, 0.5]


def train_the_epochs_that_are_left(epochs):
    model = nn.Sequential(nn.Linear(2, 1), nn.Dropout(0.5))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        for epoch in range(job.applied // 3, epochs):
            model.train()
            for step in job.steps(3 * epoch + 3):
                if epoch == 0:
                    model[1].eval()
                log("trained", is_training=model[1].training)
                model(torch.ones(2)).sum().backward()
                step.commit()


def test_a_restart_between_two_epochs_does_not_undo_the_call_of_train_that_begins_the_second(cluster):
    for epochs in 1, 2:
        cluster.finish(cluster.host(train_the_epochs_that_are_left, 1, {"epochs": epochs}, dir=cluster.dir / "job"))
    assert [event.is_training for event in cluster.events("trained")] == [False] * 3 + [True] * 3


def train_and_validate(until):
    """The layer is frozen in each of the first three steps. The validation after them ends with `train()`."""
    model = nn.Sequential(nn.Linear(2, 1), nn.Dropout(0.5))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        for step in job.steps(5):
            if step.number > until:
                os._exit(1)
            if step.number <= 3:
                model[1].eval()
            log("trained", is_training=model[1].training)
            model(torch.ones(2)).sum().backward()
            step.commit()
            if step.number % 3 == 0:
                model.eval()(torch.ones(2))
                model.train()


def test_a_kill_after_a_validation_does_not_undo_the_call_of_train_that_ends_it(cluster):
    assert cluster.host(train_and_validate, 1, {"until": 3}, dir=cluster.dir / "job", restarts=0).wait() != 0
    cluster.finish(cluster.host(train_and_validate, 1, {"until": 5}, dir=cluster.dir / "job"))
    assert [event.is_training for event in cluster.events("trained")] == [False] * 3 + [True] * 2
