"""An `on_apply` that lets the numbers of a skipped step into the state is undone."""

import copy
import math

import pytest
import torch
from torch.distributed.fsdp import fully_shard

import instep.torch
from harness import log
from in_process import Killed, run_here
from instep.lightning import InstepStrategy
from test_trainers_together import Line, fit, in_the_clusters_folder  # noqa: F401

pytestmark = pytest.mark.timeout(900)

BAD = 3


class Parts:
    def __init__(self):
        torch.manual_seed(0)
        self.model = torch.nn.Linear(2, 1)
        self.model.register_buffer("mean", torch.zeros(()))
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.01)
        self.scaler = torch.amp.GradScaler("cpu")
        self.average = copy.deepcopy(self.model)
        self.facts = {"calls": 0, "best": math.inf, "mean": 0.0, "norms": [], "tensor": torch.zeros(2).bfloat16()}

    @torch.no_grad()
    def take(self, place, number):
        self.facts["calls"] += 1
        self.average.bias.add_(1)
        tensors = {"tensor": self.facts["tensor"], "module": self.average.weight}
        tensors |= {"weight": self.model.weight, "buffer": self.model.mean}
        if place in tensors:
            tensors[place].add_(number / 100)
        elif place == "number":
            self.facts["mean"] += number
        elif place == "list":
            self.facts["norms"].append(number)
        else:
            self.optimizer.param_groups[0]["lr"] = number / 100

    def summary(self):
        modules = self.model.state_dict(), self.average.state_dict()
        return repr([modules, self.facts, self.optimizer.state_dict(), self.scaler.get_scale()])


def train(place, *, is_careful=False, killed_in=None, local_steps=None):
    it = Parts()

    def on_apply(update):
        if not (is_careful and job.skipped):
            it.take(place, float(update["loss"]))

    options = {"extra_state": {"facts": it.facts, "average": it.average}, "on_apply": on_apply, "scaler": it.scaler}
    if local_steps:
        options |= {"local_steps": local_steps, "outer_optimizer": lambda own: torch.optim.SGD(own, 1), "scaler": None}
    with instep.torch.join(it.model, it.optimizer, global_batch=1, **options) as job:
        for step in job.steps(6):
            if step.number == killed_in:
                job.flush()
                raise Killed
            loss = it.model(torch.full((2,), math.nan if step.number == BAD else 1.0)).square().sum()
            (loss if local_steps else it.scaler.scale(loss)).backward()
            step.submit("loss", loss.detach(), "sample_mean")
            step.advance()
    return it.summary()


@pytest.mark.parametrize("place", ["number", "list", "tensor", "module", "weight", "buffer", "rate"])
def test_it_is_undone_whole_also_in_a_replay_and_the_scaler_backs_off(cluster, place):
    with pytest.warns(UserWarning, match=rf"(?s)undone in step {BAD}.* to (extra/|model/|optimizer/).*job.skipped"):
        run_here(cluster, train, {"place": place, "killed_in": 5})
    with pytest.warns(UserWarning, match="undone"):
        found = run_here(cluster, train, {"place": place})
    assert found == run_here(cluster, train, {"place": place, "is_careful": True}, folder="careful")
    assert "'calls': 5" in found and found.endswith("32768.0]")


def test_so_is_dilocos(cluster):
    options = {"place": "weight", "local_steps": 1}
    with pytest.warns(UserWarning, match="undone.* to model/weight"):
        found = run_here(cluster, train, options)
    assert found == run_here(cluster, train, options | {"is_careful": True}, folder="careful")


class Following(Line):
    def __init__(self):
        super().__init__()
        self.register_buffer("mean", torch.zeros(()))
        self.register_buffer("calls", torch.tensor(0))

    def training_step(self, batch):
        return super().training_step(batch) * (math.nan if self.global_step + 1 == BAD else 1)

    def follow(self, _):
        self.calls += 1
        self.mean += self.trainer.strategy.job.grad_norm


def test_so_is_lightnings(cluster):
    module = Following()
    with pytest.warns(UserWarning, match="undone.* to model/mean"):
        run_here(cluster, lambda: fit(module, strategy=InstepStrategy(on_apply=module.follow), gradient_clip_val=1))
    assert module.mean.isfinite() and module.calls == 11


def spoil_one_shard():
    torch.distributed.init_process_group("gloo")
    torch.manual_seed(0)
    model, calls = fully_shard(torch.nn.Linear(2, 2)), []

    @torch.no_grad()
    def on_apply(update):
        calls.append(update.step)
        model.weight.to_local().mul_(job.grad_norm if job.skipped and job.process else 0.5)

    options = {"extra_state": {"calls": calls}, "on_apply": on_apply, "clip_grad_norm": 1, "global_batch": 2}
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), **options) as job:
        for step in job.steps(5):
            model(torch.full((len(step.samples), 2), math.nan if step.number == BAD else 1.0)).mean().backward()
            step.advance()
    log("ended", calls=calls, is_finite=bool(model.weight.to_local().isfinite().all()))


def test_all_processes_of_a_group_undo_it_if_one_has_a_spoilt_shard(cluster):
    cluster.finish(cluster.host(spoil_one_shard, processes=2, dir=cluster.dir / "job", patience=300))
    assert [(end.calls, end.is_finite) for end in cluster.events("ended")] == [([1, 2, 4, 5], True)] * 2
