"""What other libraries find in a worker's environment, and the wrappers that they put around a model."""

import os
import re
import time

import pytest
import torch
from torch import nn

import instep.torch
from harness import first_to, log, wait_until
from harness.cluster import ROOT, command_for
from in_process import Killed, run_here
from through_faults import meet_faults, run_through_faults

FAULTS = 3, 6, 16


def make_a_process_group():
    torch.distributed.init_process_group("gloo")
    log("group", size=torch.distributed.get_world_size(), slot=os.environ["LOCAL_RANK"])
    instep.join({}, lambda update: None, batch=1).close()


def test_each_worker_is_a_process_group_of_its_own_whatever_the_scheduler_has_set(cluster):
    cluster.finish(cluster.host(make_a_process_group, workers=2, env={"RANK": "3", "WORLD_SIZE": "4"}))
    assert sorted((it.slot, it.size) for it in cluster.events("group")) == [("0", 1), ("1", 1)]


def never_join():
    time.sleep(300)


def test_a_program_that_does_not_join_is_told_so_while_it_runs(cluster):
    host = cluster.host(never_join)
    wait_until(lambda: "no worker has joined the job after 10 s" in host.output(), "the reminder")
    assert host.running


def test_the_accelerate_example_trains_one_model(cluster):
    # Accelerate then wraps the model in DistributedDataParallel, as it does on an accelerator.
    host = cluster.host(ROOT / "examples/accelerate/train.py", workers=2, env={"ACCELERATE_USE_CPU": "true"})
    cluster.finish(host)
    first, second = re.findall(r"finished after step 100, with a loss of (\d+\.\d{6})", host.output())
    assert first == second and float(first) < 0.01


def train_with_accelerate(on_instep):
    from accelerate import Accelerator

    def loss(samples):
        x = torch.sin(torch.tensor(samples)[:, None] * torch.arange(1.0, 4))
        return (model(x) - x.prod(1, keepdim=True)).square().mean()

    torch.manual_seed(0)
    accelerator, model = Accelerator(cpu=True), nn.Sequential(nn.Linear(3, 5), nn.Tanh(), nn.Linear(5, 1))
    optimizer = torch.optim.AdamW(model.parameters(), 0.02)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 20)
    model, optimizer, scheduler = accelerator.prepare(model, optimizer, scheduler)
    if on_instep:
        log("joining")
        with instep.torch.join(model, optimizer, scheduler=scheduler, clip_grad_norm=0.3, global_batch=7) as job:
            for step in job.steps(until=20):
                meet_faults(step.number, FAULTS, job.excuse)
                accelerator.backward(loss(step.samples))
                step.advance()
    for number in () if on_instep else range(20):
        accelerator.backward(loss(range(7 * number, 7 * number + 7)))
        accelerator.clip_grad_norm_(model.parameters(), 0.3)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
    log("end", on_instep=on_instep, weights=nn.utils.parameters_to_vector(model.parameters()).tolist())


@pytest.mark.timeout(900)
def test_an_accelerate_loop_with_faults_equals_the_stock_one(cluster):
    stock = cluster.spawn("stock", command_for(train_with_accelerate, {"on_instep": False}))
    run_through_faults(cluster, train_with_accelerate, {"on_instep": True}, FAULTS)
    assert stock.wait() == 0
    (wanted,), (first, second) = (cluster.events("end", on_instep=each) for each in (False, True))
    assert first.weights == second.weights == pytest.approx(wanted.weights, abs=1e-5)


def train(compiled, until=6, killed_in=None):
    torch.manual_seed(0)
    plain = model = nn.Sequential(nn.Linear(2, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))
    optimizer = torch.optim.AdamW(model.parameters(), 0.1)
    if compiled == "whole":
        model = torch.compile(model, backend="eager")
    elif compiled == "layers":
        model[0], model[1] = (torch.compile(layer, backend="eager") for layer in model[:2])
    with instep.torch.join(model, optimizer, batch=3) as job:
        for step in job.steps(until):
            if step.number == killed_in:
                raise Killed
            model(torch.tensor([[each % 5, each % 7.0] for each in step.samples])).square().mean().backward()
            step.commit()
    return [tensor.tolist() for tensor in plain.state_dict().values()]


def test_compilation_may_be_switched_between_runs(cluster):
    run_here(cluster, train, {"compiled": "whole", "killed_in": 3})
    run_here(cluster, train, {"compiled": None, "until": 3})
    run_here(cluster, train, {"compiled": "layers", "killed_in": 5})
    resumed = run_here(cluster, train, {"compiled": "whole"})
    assert resumed == run_here(cluster, train, {"compiled": None}, folder="plain")


def train_compiled_and_evaluate(on_instep):
    def loss(forward, samples):
        x = torch.sin(torch.tensor(samples)[:, None] * torch.arange(1.0, 4))
        return (forward(x) - x.prod(1, keepdim=True)).square().sum()

    def evaluate(items):
        return {"loss": loss(model, [-item for item in items]).item()}

    torch.manual_seed(0)
    model, graphs = nn.Sequential(nn.Linear(3, 5), nn.Tanh(), nn.Linear(5, 1)), []
    optimizer = torch.optim.AdamW(model.parameters(), 0.02)
    if not on_instep:
        losses = []
        for number in range(20):
            losses.append(evaluate(range(11))["loss"])
            (loss(model, range(8 * number, 8 * number + 8)) / 8).backward()
            optimizer.step()
            optimizer.zero_grad()
        return losses
    compiled = torch.compile(model, backend=lambda graph, _: graphs.append(graph) or graph, dynamic=False)
    loss(compiled, [0, 1])
    log("joining")
    with instep.torch.join(compiled, optimizer, global_batch=8, micro_batch=2) as job:
        for step in job.steps(until=20):
            log("evaluated", after=step.number - 1, graphs=len(graphs), **job.evaluate(evaluate, 11))
            meet_faults(step.number, FAULTS, job.excuse)
            for start in range(0, len(step.samples), 2):
                (loss(compiled, step.samples[start : start + 2]) / len(step.samples)).backward()
            step.advance()


@pytest.mark.timeout(900)
def test_through_faults_micro_batches_compile_once_and_evaluations_equal_a_plain_loops(cluster):
    run_through_faults(cluster, train_compiled_and_evaluate, {"on_instep": True}, FAULTS)
    wanted, found = train_compiled_and_evaluate(on_instep=False), cluster.events("evaluated")
    assert {it.after for it in found} == set(range(20)) and {it.graphs for it in found} == {1}
    assert [it.loss for it in found] == pytest.approx([wanted[it.after] for it in found], rel=1e-4)


def test_a_job_that_has_the_wrapper_in_its_names_still_opens(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(instep.torch._job, "plain_model", lambda model: model)
        run_here(cluster, train, {"compiled": "whole", "killed_in": 3})
    host = cluster.host(train, args={"compiled": "whole"}, dir=cluster.dir / "job")
    cluster.finish(host)
    assert "resumes after step 2" in host.output()


def try_sharding():
    from torch.distributed.fsdp import FullyShardedDataParallel
    from torch.distributed.optim import ZeroRedundancyOptimizer

    torch.distributed.init_process_group("gloo")
    model = nn.Linear(2, 2)
    with pytest.raises(instep.UsageError, match="ZeRO is not supported"):
        instep.torch.join(model, ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW), batch=1)
    model = FullyShardedDataParallel(model, device_id=torch.device("cpu"))
    with pytest.raises(instep.UsageError, match="the first version of FSDP, is not supported"):
        instep.torch.join(model, torch.optim.AdamW(model.parameters()), batch=1)
    log("refused")


def test_fsdp_and_zero_are_refused_by_name(cluster):
    cluster.host(try_sharding).wait()
    assert cluster.events("refused")


def train_in_mixed_precision(precision, on_instep=True, killed_in=None, clips_in_loop=False):
    from accelerate import Accelerator

    def backward(number):
        accelerator.backward(model(torch.sin(number * torch.arange(3.0))).square().mean())

    torch.manual_seed(0)
    accelerator, model = Accelerator(mixed_precision="bf16" if precision == "bf16" else "no"), nn.Linear(3, 2)
    if precision == "scaled":
        # Accelerate makes a scaler only on a GPU. The hook stands for an overflow of float16.
        scaler = accelerator.scaler = torch.amp.GradScaler("cpu")
        model.bias.register_hook(lambda it: it + (torch.inf if scaler.get_scale() > 2**13 else 0))
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.8)
    model, optimizer, scheduler = accelerator.prepare(model, optimizer, scheduler)
    options = {"scaler": accelerator.scaler} if accelerator.scaler else {"clip_grad_norm": 0.01}
    if on_instep:
        with instep.torch.join(model, optimizer, scheduler=scheduler, batch=1, **options) as job:
            for step in job.steps(until=8):
                if step.number == killed_in and job.flush() and first_to("kill"):
                    os._exit(1)
                backward(step.number)
                if clips_in_loop:
                    accelerator.clip_grad_norm_(model.parameters(), 0.01)
                step.advance()
    for number in () if on_instep else range(1, 9):
        backward(number)
        if not accelerator.scaler:
            accelerator.clip_grad_norm_(model.parameters(), 0.01)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
    log("end", result=scheduler.get_last_lr() + nn.utils.parameters_to_vector(model.parameters()).tolist())


@pytest.mark.timeout(900)
@pytest.mark.parametrize("precision", ["bf16", "scaled"])
def test_accelerates_mixed_precision_and_schedule_are_the_stock_ones_through_a_restart(cluster, precision):
    stock = cluster.spawn("stock", command_for(train_in_mixed_precision, {"precision": precision, "on_instep": False}))
    host = cluster.host(train_in_mixed_precision, 1, {"precision": precision, "killed_in": 6}, restarts=1)
    cluster.finish(host, timeout=600)
    assert stock.wait(600) == 0
    first, second = cluster.events("end")
    assert first.result == pytest.approx(second.result, abs=1e-5)


@pytest.mark.timeout(900)
def test_accelerates_clipping_of_one_workers_gradient_is_refused(cluster):
    host = cluster.host(train_in_mixed_precision, 1, {"precision": "bf16", "clips_in_loop": True}, restarts=0)
    assert host.wait(600) != 0
    assert "UsageError" in host.output() and "clip_grad_norm=" in host.output()


def gather_with_accelerate():
    from accelerate import Accelerator

    accelerator, model = Accelerator(cpu=True), nn.Linear(3, 1)
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1) as job:
        for step in job.steps(until=1):
            accelerator.backward(model(torch.ones(3)).sum())
            log("gathered", samples=accelerator.gather(torch.tensor(step.samples)).tolist())
            step.advance()


@pytest.mark.timeout(900)
def test_accelerates_gather_is_refused_in_a_step(cluster):
    host = cluster.host(gather_with_accelerate, 2, min_workers=2)
    assert host.wait(600) != 0
    assert "UsageError" in host.output() and "step.all_gather" in host.output() and not cluster.events("gathered")


def train_with_unlike_schedulers(on_instep):
    from accelerate import Accelerator

    def backward(number):
        accelerator.backward(model(torch.ones(3)).square().mean() * (torch.inf if number in (2, 3) else 1))

    torch.manual_seed(0)
    accelerator, model = Accelerator(), nn.Linear(3, 2)
    accelerator.scaler = torch.amp.GradScaler("cpu")
    inner = torch.optim.SGD([model.weight], 0.1), torch.optim.SGD([model.bias], 0.1, fused=True)
    schedulers = [torch.optim.lr_scheduler.ExponentialLR(each, 0.8) for each in inner]
    optimizers, schedulers = accelerator.prepare(*inner), accelerator.prepare(*schedulers)
    if on_instep:
        options = {"scheduler": schedulers, "scaler": accelerator.scaler, "shared_losses": False}
        with instep.torch.join(model, optimizers, batch=1, **options) as job:
            for step in job.steps(until=5):
                backward(step.number)
                step.advance()
    for number in () if on_instep else range(1, 6):
        backward(number)
        for each in *optimizers, *schedulers:
            each.step()
        model.zero_grad()
    log("end", result=[each.get_last_lr()[0] for each in schedulers] + model.weight.view(-1).tolist())


@pytest.mark.timeout(900)
def test_a_prepared_scheduler_stands_still_in_a_skipped_step_beside_one_that_does_not(cluster):
    stock = cluster.spawn("stock", command_for(train_with_unlike_schedulers, {"on_instep": False}))
    cluster.finish(cluster.host(train_with_unlike_schedulers, 1, {"on_instep": True}), timeout=600)
    assert stock.wait(600) == 0
    first, second = cluster.events("end")
    assert first.result == pytest.approx(second.result, abs=1e-5)
