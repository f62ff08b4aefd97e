"""What the processes of a group may do differently, and what is refused before it gives a wrong answer."""

import copy
import os
import types

import numpy as np
import pytest
import torch
from torch import nn
from torch.distributed.fsdp import fully_shard

import instep
import instep.torch
from harness import first_to, log

pytestmark = pytest.mark.timeout(600)


def begin(is_sharded, seed=0):
    if not torch.distributed.is_initialized():
        torch.distributed.init_process_group("gloo")
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 6), nn.Tanh(), nn.Linear(6, 2)).double()
    return fully_shard(model, mesh=torch.distributed.init_device_mesh("cpu", (2,))) if is_sharded else model


def loss(model, samples):
    inputs = (torch.tensor(samples).double()[:, None] * torch.arange(1, 9)).sin()
    return (model(inputs)[:, 0] - inputs.sum(1)).square().mean()


def join(model, **options):
    return instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.05), batch=2, **options)


def run(cluster, program, **args):
    cluster.finish(cluster.host(program, args=args, processes=2, patience=300))


def begin_differently(is_sharded):
    process = int(os.environ["RANK"])
    model = begin(is_sharded, seed=process)
    weight = model[0].weight.detach()
    own = {
        "extra/it/rank": types.SimpleNamespace(rank=process),
        "extra/it/0": [(weight.to_local() if is_sharded else weight) > 0],
        "extra/it/only": {"both": 1} | ({"only": 1} if process else {}),
        "extra/it/state": torch.Generator().manual_seed(process),
    }
    for name, part in own.items():
        with pytest.raises(instep.UsageError, match=f'processes 0 and 1 of this worker differ in "{name}'):
            join(model, extra_state={"it": part})
    with pytest.raises(instep.UsageError, match=r'differ in "rank" \(0, and 1\)'):
        instep.join({"w": np.full(2, process), "rank": process}, id, batch=1)
    if is_sharded:
        model.register_buffer("mask", weight.to_local() > 0)
        with pytest.raises(instep.UsageError, match='differ in "model/mask"'):
            join(model)
        del model.mask

    # This follows the hint. The processes' weights still differ, and so do their copies.
    parts = {"it": own["extra/it/rank"], "noise": torch.Generator().manual_seed(0), "average": [weight.float()]}
    parts |= {"mask": [weight > 0]} if is_sharded else {"teacher": nn.Linear(2, 2)}
    with join(model, extra_state=parts, local=["rank"]) as job:
        for step in job.steps(2):
            loss(model, step.samples).backward()
            step.advance()
    log("ended", process=process, rank=parts["it"].rank)


@pytest.mark.parametrize("is_sharded", [True, False])
def test_processes_may_begin_with_other_weights_and_with_nothing_else(cluster, is_sharded):
    run(cluster, begin_differently, is_sharded=is_sharded)
    assert sorted((end.process, end.rank) for end in cluster.events("ended")) == [(0, 0), (1, 1)]


def evaluate_with_collectives():
    from torchmetrics import SumMetric

    def with_a_metric(items, **options):
        metric = SumMetric(**options)
        metric.update(len(items))
        return {"items": metric.compute()}

    def with_all_reduce(items):
        with job.evaluation():
            torch.distributed.all_reduce(count := torch.tensor(len(items)))
        return {"items": count}

    def with_a_teacher(items):
        torch.distributed.barrier()
        with torch.no_grad():
            loss(teacher, items)
        return with_a_metric(items, sync_on_compute=False)

    model, teacher = begin(is_sharded=False), begin(is_sharded=True)
    with join(model) as job:
        for step in job.steps(1):
            loss(model, step.samples).backward()
            step.advance()
            log("counted", items=[job.evaluate(with_a_teacher, items)["items"] for items in (1, 5)])
            for mistaken in with_a_metric, with_all_reduce:
                with pytest.raises(instep.UsageError, match="each item would count 2 times"):
                    job.evaluate(mistaken, 1)


def test_an_evaluation_counts_each_item_once_or_is_refused(cluster):
    pytest.importorskip("torchmetrics")
    run(cluster, evaluate_with_collectives)
    assert [event.items for event in cluster.events("counted")] == [[1, 5]] * 2


def average_integers():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(1):
            for op in "mean", "sample_mean":
                with pytest.raises(instep.UsageError, match="would round down twice"):
                    step.submit("n", np.array([job.process]), op)
            log("mean", value=step.submit("n", np.array([job.process], float), "sample_mean").wait().item())
            step.advance()


def test_a_mean_of_integers_is_refused_and_one_of_floats_is_right(cluster):
    run(cluster, average_integers)
    assert [event.value for event in cluster.events("mean")] == [0.5] * 2


def add_narrow_floats():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(1):
            number = np.float16([2048, 1, 1, 0][2 * step.membership.rank + job.process])
            log("sum", value=float(step.submit("x", number, "sum").wait()))
            step.advance()


@pytest.mark.xfail(strict=True, reason="journal/bugs/group-rounds-narrow-floats-twice.md")
def test_narrow_floats_are_rounded_once(cluster):
    cluster.finish(cluster.host(add_narrow_floats, 2, processes=2, min_workers=2, patience=300))
    assert [event.value for event in cluster.events("sum")] == [2050] * 4


def evaluate_with_a_collective_and_no_adapter():
    def count(items):
        total = torch.tensor([len(items)])
        torch.distributed.all_reduce(total)
        return {"items": total}

    torch.distributed.init_process_group("gloo")
    with instep.join({}, id, batch=2) as job:
        for step in job.steps(1):
            step.commit()
        log("sum", value=job.evaluate(count, 8)["items"])


@pytest.mark.xfail(strict=True, reason="journal/bugs/plain-join-counts-a-groups-items-twice.md")
def test_a_collective_in_an_evaluation_counts_no_item_twice_without_the_adapter(cluster):
    cluster.host(evaluate_with_a_collective_and_no_adapter, processes=2).wait()
    assert {event.value for event in cluster.events("sum")} <= {8}


def wrap_in_ddp():
    model = begin(is_sharded=False)
    plain, wrapper = copy.deepcopy(model), nn.parallel.DistributedDataParallel(model)
    with join(model, local_edits=True) as job:
        for step in job.steps(3):
            step.weight = 1 + 2 * job.process
            wrapper.require_backward_grad_sync = True
            call = [wrapper, wrapper.forward, torch.compile(wrapper, backend="eager")][step.number - 1]
            loss(call, step.samples).backward()
            step.advance()
    optimizer = torch.optim.SGD(plain.parameters(), 0.05)
    for first in 0, 4, 8:
        optimizer.zero_grad()
        (loss(plain, [first, first + 1]) / 4 + loss(plain, [first + 2, first + 3]) * 3 / 4).backward()
        optimizer.step()
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), rtol=0, atol=1e-12)


def test_a_wrapper_of_ddp_stays_off_even_if_join_was_not_given_it(cluster):
    run(cluster, wrap_in_ddp)


def keep_an_unsaved_average(of):
    model = begin(is_sharded=True)

    def weights():
        wholes = [each.detach().full_tensor() for each in model.parameters()]
        return torch.cat([each.flatten() for each in wholes]) if of == "all" else wholes[of]

    with join(model) as job:
        average = weights()
        for step in job.steps(12):
            loss(model, step.samples).backward()
            step.advance()
            average.lerp_(weights(), 0.1)


@pytest.mark.parametrize("of", ["all", 2])
def test_an_unsaved_average_of_whole_tensors_is_refused(cluster, of):
    host = cluster.host(keep_an_unsaved_average, args={"of": of}, processes=2, patience=300)
    assert host.wait(200) != 0 and "the program keeps an average of" in host.output()


def have_an_accident(accident):
    model = begin(is_sharded=True)
    with join(model) as job:
        for step in job.steps(6):
            # The first attempt with an edit is only computed again.
            is_its_turn = (step.number, job.process) == (4, 1) and any(map(first_to, accident.split(" and ")))
            if is_its_turn and accident == "aborts":
                step.abort()
                continue
            loss(model, step.samples).backward()
            if is_its_turn:
                model[0].zero_grad()
            step.advance()
    log("ended", step=job.applied)


@pytest.mark.parametrize(("accident", "restarts"), [("aborts", 1), ("clears and clears again", 2)])
def test_a_difference_within_a_group_costs_only_a_restart(cluster, accident, restarts):
    """The second accident happens twice."""
    host = cluster.host(have_an_accident, args={"accident": accident}, processes=2, patience=300, restarts=restarts)
    cluster.finish(host)
    assert "UsageError" in host.output()
    assert [end.step for end in cluster.events("ended")] == [6] * 2
