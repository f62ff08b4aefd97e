"""Hand-written optimizers that keep one dict or list in two places, of which one is an object or a group."""

import collections
import types

import pytest
import torch

import instep.torch
from harness import log
from in_process import run_here
from test_torch_look_alikes import check_resumes


class Descent(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    def in_the_loop(self):
        pass

    def declared(self):
        """`extra_state` and `local`."""
        return {}, []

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


class SharingInTuples(Descent):
    def rate(self, entry):
        if not entry:
            entry.update(history=[], pair=([], []))
            entry["preconditioner"] = types.SimpleNamespace(histories=(entry["history"],), pair=entry["pair"])
        entry["history"].append(0)
        entry["pair"][1].append(0)
        return 1 / len(entry["preconditioner"].histories[0]) + 1 / len(entry["preconditioner"].pair[1])


class SharingInATupleWithoutAnObject(Descent):
    def rate(self, entry):
        if not entry:
            entry["history"] = []
            entry["histories"] = self.wrap([entry["history"]])
        entry["history"].append(0)
        return 1 / len(entry["histories"][0])

    wrap = tuple


class SharingInADequeWithoutAnObject(SharingInATupleWithoutAnObject):
    wrap = collections.deque


class SharingADequeBetweenEntries(Descent):
    def rate(self, entry):
        if not entry:
            entry["window"] = next(iter(self.state.values())).get("window", collections.deque())
        entry["window"].append(0)
        return 1 / len(entry["window"])


class SharingUnderAParameter(Descent):
    def rate(self, entry):
        first = self.param_groups[0]["params"][0]
        if not entry:
            entry["history"] = []
            entry["preconditioner"] = types.SimpleNamespace(histories={first: entry["history"]})
        entry["history"].append(0)
        return 1 / len(entry["preconditioner"].histories[first])


BETAS = [0.9, 0.99]


class StoringAConstantAgain(Descent):
    def declared(self):
        return {"betas": BETAS}, []

    def rate(self, entry):
        if not entry:
            entry["preconditioner"] = types.SimpleNamespace(betas=BETAS)
        entry["betas"] = BETAS
        return entry["betas"][0] * entry["preconditioner"].betas[1]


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


@pytest.mark.parametrize(
    "name",
    [
        "SharingWithAnObject",
        "SharingInTuples",
        "SharingInATupleWithoutAnObject",
        "SharingInADequeWithoutAnObject",
        "SharingADequeBetweenEntries",
        "SharingUnderAParameter",
        "SharingWithAGroup",
    ],
)
def test_a_resumed_job_ends_like_a_plain_loop(cluster, name):
    for until in 2, 5:
        run_here(cluster, train, {"name": name, "until": until})
    assert [event.is_plain for event in cluster.events("ended")] == [True] * 2
    check_resumes(builder(globals()[name]), saved_after=2)


def test_so_does_one_that_is_resumed_by_two_processes(cluster):
    name = "SharingWithAnObject"
    for until, workers in ((2, 1), (5, 2)):
        cluster.finish(cluster.host(train, workers, {"name": name, "until": until}, dir=cluster.dir / "job"))
    assert [event.is_plain for event in cluster.events("ended")] == [True] * 3


class AppendingAConstant(StoringAConstantAgain):
    def rate(self, entry):
        entry.setdefault("window", collections.deque(maxlen=10)).append(BETAS)
        return len(entry["window"])


def builder(kind):
    def build(_):
        torch.manual_seed(0)
        model = torch.nn.Linear(3, 3)
        return model, [kind(model.parameters())]

    return build


def test_a_step_may_append_a_constant_list_to_a_deque():
    check_resumes(builder(AppendingAConstant))


class MovingAGlobalList(StoringAConstantAgain):
    def __init__(self, parameters):
        global WINDOWS
        super().__init__(parameters)
        WINDOWS = {"current": [1]}

    def declared(self):
        return {"windows": WINDOWS}, []

    def rate(self, entry):
        if not entry:
            entry["preconditioner"] = types.SimpleNamespace(first=WINDOWS["current"])
            WINDOWS["current"] = [1]
            return 1
        WINDOWS["current"].append(1)
        return 1 / len(entry["preconditioner"].first) + 1 / len(WINDOWS["current"])


def test_a_step_may_move_a_global_list_into_an_object():
    check_resumes(builder(MovingAGlobalList))


@pytest.mark.parametrize("kind", [AppendingAConstant, MovingAGlobalList, StoringAConstantAgain])
def test_storing_a_container_that_is_not_in_the_state_is_refused(kind, monkeypatch):
    monkeypatch.setattr(kind, "declared", Descent.declared)
    with pytest.raises(instep.UsageError, match=r"step 1 .*(BETAS|WINDOWS)"):
        check_resumes(builder(kind))


def test_a_step_may_store_a_constant_list_that_an_object_in_the_entry_has_too():
    def build(_):
        torch.manual_seed(0)
        model = torch.nn.Linear(3, 3)
        return model, [StoringAConstantAgain(model.parameters())]

    check_resumes(build)
