"""What a worker of several processes can't run rightly is refused, with the remedy."""

import itertools
import os

import pytest
import torch
from torch import nn
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard
from torch.distributed.tensor import init_device_mesh
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

import instep
import instep.torch
from harness import log

pytestmark = pytest.mark.timeout(600)


def layers():
    return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))


def sharded(model, **options):
    return fully_shard(model, **{"mesh": init_device_mesh("cpu", (2,))} | options)


def refuse_at_join():
    def refused(message, model, **options):
        with pytest.raises(instep.UsageError, match=message):
            instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, **options)

    refused("call torch.distributed.init_process_group", layers())
    torch.distributed.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (2,))
    refused("Tensor parallelism", parallelize_module(layers(), mesh, {"0": ColwiseParallel()}))
    refused("hybrid sharding", sharded(layers(), mesh=init_device_mesh("cpu", (1, 2), mesh_dim_names=("a", "b"))))
    alone = init_device_mesh("cpu", (2, 1), mesh_dim_names=("a", "b"))["b"]
    refused("is sharded over the ranks", sharded(layers(), mesh=alone))
    refused(
        "cut by rows", sharded(layers(), shard_placement_fn=lambda it: torch.distributed.tensor.Shard(it.dim() - 1))
    )
    refused("first version of FSDP", FullyShardedDataParallel(layers(), device_id=torch.device("cpu")))
    with torch.device("meta"):
        empty = layers()
    refused("give the model its memory", sharded(empty))
    (divided := sharded(layers())).set_gradient_divide_factor(1.0)
    refused("set_gradient_divide_factor", divided)
    refused("local_edits", sharded(layers()), local_edits=True)
    refused("local_steps", sharded(layers()), local_steps=2, outer_optimizer=torch.optim.SGD)
    log("refused")


def test_other_kinds_of_parallelism_are_refused_at_join(cluster):
    cluster.host(refuse_at_join, processes=2, patience=300).wait(200)
    assert len(cluster.events("refused")) == 2


def make_mistake(mistake):
    torch.distributed.init_process_group("gloo")
    process, model = int(os.environ["RANK"]), layers()
    if mistake == "other parameters":
        model.forward = lambda x: model[process](x)
    if mistake == "other parameters in turns":
        turns = itertools.count(process)
        model.forward = lambda x: model[next(turns) % 2](x)
    model = sharded(model)
    average = [each.detach().clone() for each in model.parameters()]

    def backward():
        model(torch.arange(8.0).view(2, 4).add(step.samples[0]).sin()).square().mean().backward()

    @torch.no_grad()
    def update_average(_=None):
        for mean, weight in zip(average, model.parameters(), strict=True):
            mean.lerp_(weight, 0.1)

    def on_apply(_):
        if mistake == "noise":
            model[0].weight.to_local().detach().add_(torch.randn(2, 4))
        if mistake == "scaled sum":
            torch.distributed.all_reduce(torch.zeros(1), torch.distributed._make_nccl_premul_sum(2.0))
        if mistake == "own count":
            counts[0] += process

    counts = torch.zeros(1)
    options = {
        "on_apply": update_average if mistake == "unsaved in on_apply" else on_apply,
        "extra_state": {"n": counts},
    }
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.01), batch=1, **options) as job:
        for step in job.steps(12):
            model.set_requires_gradient_sync(mistake != "held back")
            backward()
            if mistake == "late weight":
                step.weight = 5
            if (mistake == "one more pass" and process) or mistake == "other parameters in turns":
                backward()
            if mistake == "clips":
                nn.utils.clip_grad_norm_(model.parameters(), 0.01)
            if mistake == "scales between passes":
                model[0].weight.grad.mul_(0.3)
                backward()
            if mistake == "each clears another":
                model[process].zero_grad()
            if mistake == "one divides":
                backward()
                for weight in model.parameters():
                    weight.grad.div_(1 + process)
            if mistake == "one clears and one divides":
                backward()
                model[0].weight.grad.mul_(process / 2)
            if mistake == "one clears between two backward passes":
                first, second = (model(torch.full((2, 4), each)).sum() for each in (1.0, 2.0))
                first.backward()
                if process:
                    model.zero_grad()
                second.backward()
            if mistake == "goes on after an exception":
                with pytest.raises(RuntimeError):
                    model(torch.zeros(3))
            if mistake == "own all-reduce":
                torch.distributed.all_reduce(torch.zeros(1))
            if mistake == "writes to a shard" and process:
                model[1].bias.to_local().data.add_(1)
            step.advance()
            log("advanced")
            if mistake == "unsaved in the loop":
                update_average()


BEFORE_A_STEP = {
    "held back": r"FSDP still holds gradients back",
    "late weight": "step.weight was changed after backward()",
    "one more pass": "every process must make the same forward and backward passes",
    "other parameters": "every process must use the same parameters",
    "other parameters in turns": "every process must use the same parameters",
    "clips": "to clip the average, pass clip_grad_norm=",
    "each clears another": "only some processes have cleared or divided the gradient of 0.",
    "one divides": "only some processes have cleared or divided",
    "one clears and one divides": "only some processes have cleared or divided the gradient of 0.weight",
    "one clears between two backward passes": "only some processes have cleared or divided",
    "goes on after an exception": "call step.abort() where the loop catches it",
    "own all-reduce": "which reaches no other worker",
    "writes to a shard": "1.bias was changed outside commit() or advance()",
    "scales between passes": "the gradient of 0.weight was changed after backward()",
    "noise": "all shards of a tensor would get the same noise",
    "scaled sum": "whose order depends on the machine",
    "unsaved in on_apply": "which is not saved",
}
LATER = {"own count": 'differ in "extra/n"', "unsaved in the loop": "the program keeps an average of"}


@pytest.mark.parametrize("mistake", BEFORE_A_STEP | LATER)
def test_a_mistaken_program_is_refused(cluster, mistake):
    host = cluster.host(make_mistake, args={"mistake": mistake}, processes=2, patience=300)
    assert host.wait(200) != 0
    assert (BEFORE_A_STEP | LATER)[mistake] in host.output()
    assert mistake in LATER or not cluster.events("advanced")


class Note:
    def __init__(self, text):
        self.text = text

    def state_dict(self):
        return {"text": self.text}

    def load_state_dict(self, saved):
        self.text = saved["text"]


def begin_differently(texts, seeds):
    torch.distributed.init_process_group("gloo")
    process = int(os.environ["RANK"])
    torch.manual_seed(seeds[process])
    model, note = sharded(layers()), Note(texts[process])
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, extra_state={"note": note}) as job:
        for step in job.steps(2):
            model(torch.full((1, 4), step.samples[0] + 1.0)).sum().backward()
            step.advance()
    log("ended", text=note.text)


# The arrays begin at a multiple of 64 bytes, so one of these lengths would put that between the two seeds' states.
@pytest.mark.parametrize("length", [1, 17, 33, 49])
def test_processes_may_begin_with_seeds_of_their_own(cluster, length):
    args = {"texts": ["a" * length] * 2, "seeds": [1, 2**64 - 1]}
    cluster.finish(cluster.host(begin_differently, args=args, processes=2, patience=300))
    assert [event.text for event in cluster.events("ended")] == ["a" * length] * 2


@pytest.mark.parametrize("length", [1, 100])
def test_initial_states_that_differ_are_refused(cluster, length):
    args = {"texts": ["a", "b" * length], "seeds": [0, 0]}
    host = cluster.host(begin_differently, args=args, processes=2, patience=300)
    assert host.wait(200) != 0
    assert 'the initial states of processes 0 and 1 of this worker differ in "extra/note/text"' in host.output()


def drop_batch(by, sets_to_none, computes_another):
    torch.distributed.init_process_group("gloo")
    # The second process has no rows of the last layer.
    model = sharded(nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1)))
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.01), batch=1) as job:
        for step in job.steps(4):
            batch = torch.full((1, 4), step.samples[0] + 1.0)
            loss = model(batch).sum()
            if step.number != 3 or by:
                loss.backward()
            if step.number == 3 and job.process in by:
                model.zero_grad(sets_to_none)
            if computes_another:
                model(batch).sum().backward()
            if step.advance():
                log("advanced", step=step.number)


@pytest.mark.parametrize(
    ("by", "sets_to_none", "computes_another"), [([1], True, False), ([0], False, True), ([0, 1], False, False)]
)
def test_one_process_cannot_drop_a_batch_by_clearing_its_shards(cluster, by, sets_to_none, computes_another):
    args = {"by": by, "sets_to_none": sets_to_none, "computes_another": computes_another}
    host = cluster.host(drop_batch, args=args, processes=2, patience=300)
    assert host.wait(200) != 0
    hint = "call zero_grad() in all processes or in none" if computes_another else "backward() out in all processes"
    assert hint in host.output()
    assert not cluster.events("advanced", step=3)


def test_all_processes_can_drop_a_batch(cluster):
    args = {"by": [], "sets_to_none": False, "computes_another": False}
    cluster.finish(cluster.host(drop_batch, args=args, processes=2, patience=300))
    assert len(cluster.events("advanced", step=4)) == 2


def divide_in_all():
    torch.distributed.init_process_group("gloo")
    model = sharded(nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1)))
    # Only the second process's rows of the first layer's gradient are zeros.
    model[0].register_forward_hook(lambda _, __, output: output * torch.tensor([1, 1, 0, 0]))
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.01), batch=1) as job:
        for step in job.steps(4):
            for number in range(3):
                model(torch.full((1, 4), step.samples[0] + 1.0)).sum().backward()
                for weight in model.parameters() if number and step.number > 2 else ():
                    weight.grad.div_(number + 1)
            if step.advance():
                log("advanced", step=step.number)


def test_all_processes_can_divide_their_gradients_even_if_some_rows_are_zeros(cluster):
    cluster.finish(cluster.host(divide_in_all, processes=2, patience=300))
    assert len(cluster.events("advanced", step=4)) == 2
