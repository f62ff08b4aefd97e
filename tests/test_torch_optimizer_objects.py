"""Hand-written optimizers that keep one dict or list in two places, of which one is an object or a group."""

import types

import pytest
import torch

import instep.torch
from harness import log


class Descent(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.sub_(0.1 * self.rate(self.state[parameter]) * parameter.grad)


class Preconditioner:
    def __init__(self, entry):
        self.entry = entry
        self.grafts = [types.SimpleNamespace(history=entry["history"])]

    def rate(self):
        return 1 / self.entry["step"] + 1 / len(self.grafts[0].history)


class SharingWithAnObject(Descent):
    def rate(self, entry):
        if not entry:
            entry.update(step=0, history=[])
            entry["preconditioner"] = Preconditioner(entry)
        entry["step"] += 1
        entry["history"].append(0)
        return entry["preconditioner"].rate()


class SharingWithAGroup(Descent):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.history = self.param_groups[0]["history"] = [0]

    def rate(self, _):
        group = self.param_groups[0]
        if "counts" not in group:
            self.counts = group["counts"] = {"calls": 0}
        self.history.append(0)
        self.counts["calls"] += 1
        return 1 / len(group["history"]) + 1 / group["counts"]["calls"]


def train(name, until):
    def build():
        torch.manual_seed(0)
        model = torch.nn.Linear(3, 3)
        return model, globals()[name](model.parameters())

    plain, optimizer = build()
    for _ in range(until):
        plain(torch.ones(3)).sin().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    model, optimizer = build()
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until):
            model(torch.ones(3)).sin().sum().backward()
            step.commit()
    log("ended", is_plain=all(map(torch.equal, model.parameters(), plain.parameters())))


@pytest.mark.parametrize("name", ["SharingWithAnObject", "SharingWithAGroup"])
def test_a_resumed_job_ends_like_a_plain_loop(cluster, name):
    for until, workers in ((2, 1), (5, 2)):
        cluster.finish(cluster.host(train, workers, {"name": name, "until": until}, dir=cluster.dir / "job"))
    assert [event.is_plain for event in cluster.events("ended")] == [True] * 3
