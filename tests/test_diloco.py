"""`local_steps=` against a plain loop that does the same arithmetic."""

import copy
import os
import signal
import time

import pytest
import torch
from torch import nn

import instep.torch
from harness import local_rank, log
from in_process import run_here
from through_faults import meet_faults, run_through_faults

LOCAL_STEPS = 4
FAULTS = 3, 5, 15


def make_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(3, 5), nn.Tanh(), nn.Linear(5, 1)).double()


def loss(model, samples):
    x = torch.sin(torch.tensor(samples, dtype=torch.float64)[:, None] * torch.arange(1, 4))
    return (model(x) - x.prod(1, keepdim=True)).square().mean()


def outer_optimizer(parameters):
    return torch.optim.SGD(parameters, 0.7, momentum=0.9, nesterov=True)


def weights(model):
    return nn.utils.parameters_to_vector(model.parameters()).tolist()


def train(sizes, trouble, steps=18):
    def on_commit(receipt):
        log("receipt", step=receipt.step, samples=receipt.samples, members=len(receipt.members))

    def on_apply(update):
        record["uses"] += torch.tensor(update["uses"])
        record["workers"] += torch.tensor(update["workers"])

    model, record = make_model(), {"uses": torch.zeros(500), "workers": torch.zeros(500)}
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    options = {"scheduler": torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.98), "clip_grad_norm": 0.3}
    options |= {"local_steps": LOCAL_STEPS, "outer_optimizer": outer_optimizer(model.parameters())}
    options |= {"extra_state": {"record": record}, "on_apply": on_apply, "on_commit": on_commit}
    log("joining")
    with instep.torch.join(model, optimizer, **sizes, **options) as job:
        for step in job.steps(until=steps * LOCAL_STEPS):
            if trouble == "faults" and step.number % LOCAL_STEPS == 3:
                meet_faults(step.outer_number, FAULTS, job.excuse)
            if trouble == "slow" and local_rank() == 1 and step.outer_number == 8:
                time.sleep(0.3 if step.number % LOCAL_STEPS == 1 else 1.5)
            if trouble == "lost" and local_rank() == 1 and step.number > 30 and len(step.membership.members) == 3:
                log("lost", step=step.outer_number)
                os.kill(os.getpid(), signal.SIGKILL)
            log("local", number=step.number, outer=step.outer_number, samples=step.samples)
            used = torch.zeros(500).index_fill(0, torch.tensor(step.samples), 1)
            step.submit_group({"uses": used, "workers": used * os.getpid()}, "sum")
            loss(model, step.samples).backward()
            step.advance()
    log("end", weights=weights(model), uses=record["uses"].tolist(), workers=record["workers"].tolist())


def plain_loop(cluster, workers, steps=18):
    """`workers` has the process whose training with each sample has counted. Its last try at that sample did."""
    model = make_model()
    outer = outer_optimizer(model.parameters())
    for number in range(1, steps + 1):
        by_worker = {}
        for event in cluster.events("local", outer=number):
            taken = by_worker.setdefault(event.pid, [])
            taken[0 if event.number % LOCAL_STEPS == 1 else len(taken) :] = [event]
        counted = [it for pid, it in by_worker.items() if workers[it[0].samples[0]] == pid]
        total = sum(len(event.samples) for taken in counted for event in taken)
        for parameter in model.parameters():
            parameter.grad = torch.zeros_like(parameter)
        for taken in counted:
            own = copy.deepcopy(model)
            for event in taken:
                own.zero_grad()
                loss(own, event.samples).backward()
                nn.utils.clip_grad_norm_(own.parameters(), 0.3)
                torch.optim.SGD(own.parameters(), 0.1 * 0.98 ** (event.number - 1)).step()
            for parameter, moved in zip(model.parameters(), own.parameters(), strict=True):
                parameter.grad += (parameter - moved).detach() * sum(len(event.samples) for event in taken) / total
        outer.step()
    return weights(model)


def check_against_a_plain_loop(cluster):
    first, *others = cluster.events("end")
    assert others and all(other.weights == first.weights for other in others)
    count = int(sum(first.uses))
    assert first.uses == [1] * count + [0] * (500 - count)
    assert first.weights == pytest.approx(plain_loop(cluster, first.workers), abs=1e-9)


@pytest.mark.timeout(900)
def test_a_run_with_faults_equals_a_plain_loop(cluster):
    run_through_faults(cluster, train, {"sizes": {"global_batch": 6}, "trouble": "faults"}, FAULTS)
    check_against_a_plain_loop(cluster)


@pytest.mark.parametrize("sizes", [{"batch": 2}, {"global_batch": 6}], ids=["batch", "global_batch"])
def test_survivors_keep_their_local_steps(cluster, sizes):
    cluster.host(train, 3, {"sizes": sizes, "trouble": "lost"}).wait(250)
    check_against_a_plain_loop(cluster)
    (lost,) = cluster.events("lost")
    events = [it for it in cluster.events("local", outer=lost.step) if it.pid != lost.pid]
    trained = [sample for event in events for sample in event.samples]
    assert len(trained) == len(set(trained)) == (16 if "batch" in sizes else 24)


def test_a_slow_worker_that_gets_on_is_waited_for(cluster):
    cluster.finish(host := cluster.host(train, 3, {"sizes": {"batch": 2}, "trouble": "slow"}))
    assert [receipt.members for receipt in cluster.events("receipt", step=8)] == [3] * 3, host.output()


def train_alone():
    model = make_model()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    options = {"local_steps": 3, "outer_optimizer": lambda parameters: torch.optim.SGD(parameters, 1)}
    with instep.torch.join(model, optimizer, batch=2, **options) as job:
        sampler, evaluated = instep.torch.Sampler(job, 100, shuffle=False), []
        for step, batch in sampler.steps(torch.utils.data.DataLoader(range(100), batch_sampler=sampler), until=5):
            assert job.upcoming(4) == [[2 * each, 2 * each + 1] for each in range(step.number, step.number + 4)]
            loss(model, batch.tolist()).backward()
            assert step.advance()
            evaluated.append(job.evaluate(lambda _: {"first": weights(model)[0]}, 1)["first"])
    return job.applied, evaluated


def test_one_worker_with_a_plain_outer_step_trains_as_without_instep_and_evaluates_the_jobs_weights(cluster):
    model = make_model()
    optimizer, firsts = torch.optim.AdamW(model.parameters(), 0.01), weights(model)[:1]
    for number in range(6):
        optimizer.zero_grad()
        loss(model, [2 * number, 2 * number + 1]).backward()
        optimizer.step()
        firsts.append(weights(model)[0])
    assert run_here(cluster, train_alone) == (2, pytest.approx([firsts[each] for each in (0, 0, 3, 3, 3, 6)]))


@pytest.mark.parametrize("part", ["optimizer", "scheduler"])
def test_a_loop_that_still_steps_by_itself_is_refused(cluster, part):
    def run():
        options = {"local_steps": 4, "outer_optimizer": outer_optimizer, "scheduler": scheduler}
        with instep.torch.join(model, optimizer, batch=2, **options) as job:
            for step in job.steps(until=8):
                loss(model, step.samples).backward()
                step.advance()
                (optimizer if part == "optimizer" else scheduler).step()

    model = make_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    with pytest.raises(instep.UsageError, match=f"has called {part}.step"):
        run_here(cluster, run)
    optimizer.step()


def test_a_worker_that_would_shift_the_schedule_is_refused_until_it_has_the_jobs_start_step(cluster):
    def run(until, start_step):
        model = make_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        options = {"scheduler": torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9), "start_step": start_step}
        options |= {"local_steps": 4, "outer_optimizer": outer_optimizer}
        with instep.torch.join(model, optimizer, global_batch=2, **options) as job:
            for step in job.steps(until):
                rates[step.number] = optimizer.param_groups[0]["lr"]
                loss(model, step.samples).backward()
                step.advance()

    rates = {}
    run_here(cluster, run, {"until": 12, "start_step": 2})
    with pytest.raises(instep.StateMismatch, match="8 local steps ahead of the job's"):
        run_here(cluster, run, {"until": 16, "start_step": 0})
    run_here(cluster, run, {"until": 16, "start_step": 2})
    assert rates == pytest.approx({number: 0.1 * 0.9 ** (number - 9) for number in range(9, 17)})


def test_a_schedule_from_a_checkpoint_goes_on_from_there(cluster):
    def run(until):
        model = make_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        for _ in range(8):
            optimizer.step()
            scheduler.step()
        options = {"local_steps": 4, "outer_optimizer": outer_optimizer, "scheduler": scheduler, "start_step": 2}
        with instep.torch.join(model, optimizer, global_batch=2, **options) as job:
            for step in job.steps(until):
                rates[step.number] = optimizer.param_groups[0]["lr"]
                loss(model, step.samples).backward()
                step.advance()

    rates = {}
    for until in 12, 16:
        run_here(cluster, run, {"until": until})
    assert rates == pytest.approx({number: 0.1 * 0.9 ** (number - 1) for number in range(9, 17)})
