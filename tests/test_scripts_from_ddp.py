"""A script from DDP finds itself rank 0 of a group of one. Nothing that it concludes from that may go unnoticed."""

import contextlib
import json
import os
import pickle
import random
import re
import subprocess
import sys

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed import _functional_collectives as functional
from torch.distributed import all_reduce, get_rank
from torch.utils.data import DataLoader, DistributedSampler

import _instep_rank
import instep.torch
from harness import INSTEP, log
from harness.cluster import command_for

DATA = torch.arange(4000.0).sin().view(-1, 4)


def in_a_worker(cluster, program, local_rank="0", **args):
    """It has a launched worker's variables, but no host."""
    env = {"INSTEP_LAUNCH": "1", "LOCAL_RANK": local_rank, "RANK": "0", "WORLD_SIZE": "1", "MASTER_PORT": "0"}
    env |= {"MASTER_ADDR": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    assert cluster.spawn("worker", command_for(program, args), env).wait(280) == 0
    assert cluster.events("done")


@contextlib.contextmanager
def own_job(model=None, optimizer=None, **options):
    """Each is a new job of one worker, so that one process can make many mistakes."""
    model = model or nn.Linear(4, 1)
    options = options if "global_batch" in options else {"batch": 4} | options
    if "local_steps" in options:
        options["outer_optimizer"] = lambda parameters: torch.optim.SGD(parameters, 1)
    with instep.torch.join(model, optimizer or torch.optim.SGD(model.parameters(), 0.1), **options) as job:
        yield job, model


def train(batch_of, **options):
    with own_job(**options) as (job, model):
        for step in job.steps(2):
            model(batch_of(step)).square().mean().backward()
            step.advance()
    assert job.outcome == "finished"


def forget_who_has_asked():
    _instep_rank._place[:] = bytes(len(_instep_rank._place))


def ask_for_the_rank_in_every_way():
    from accelerate import Accelerator
    from accelerate.utils import set_seed

    accelerator = Accelerator(cpu=True)
    here = re.escape(__file__)
    ways = [
        (lambda: os.environ["RANK"], here),
        (lambda: os.environ.get("RANK", 0), here),
        (lambda: os.getenv("RANK"), here),
        (lambda: get_rank(), here),
        (lambda: dist.group.WORLD.rank(), here),
        (lambda: dist.init_device_mesh("cpu", (1,)).get_local_rank(), here),
        (lambda: accelerator.process_index, here),
        (lambda: list(DataLoader([0], num_workers=1, worker_init_fn=lambda _: os.environ["RANK"])), here),
        (lambda: DistributedSampler(DATA), "DistributedSampler"),
        (lambda: DistributedSampler(DATA, num_replicas=2, rank=1), "DistributedSampler"),
        (lambda: set_seed(0, device_specific=True), "set_seed"),
        (lambda: accelerator.prepare(DataLoader(DATA)), "accelerator.prepare"),
    ]
    for ask, place in ways:
        forget_who_has_asked()
        ask()
        with pytest.raises(instep.UsageError, match=rf"asked for its rank \({place}.*has not read step.samples"):
            train(lambda step: torch.randn(len(step.samples), 4))
    with pytest.raises(instep.UsageError, match="asked for its rank"):
        train(lambda _: DATA[:4], local_steps=2)
    with pytest.raises(instep.UsageError, match="asked for its rank"), instep.join({}, len, batch=1) as job:
        next(job.steps()).commit()
    forget_who_has_asked()
    with pytest.raises(instep.UsageError, match="asked for its rank"):
        train(lambda _: DATA[get_rank()])
    log("done")


def test_a_program_that_asks_for_its_rank_and_ignores_its_samples_is_refused(cluster):
    in_a_worker(cluster, ask_for_the_rank_in_every_way)


LOOP = """
import instep
with instep.join({}, len, batch=1) as job:
    for step in job.steps(2):
        step.commit()
"""
ASK = "import os; os.environ.get('RANK')"
EARLY_READS = {
    "never": "",
    "before the import": ASK,
    "in a child": f"import subprocess, sys; subprocess.run([sys.executable, '-c', {ASK!r}], check=True)",
    "in a parent": f"{ASK}; import subprocess, sys; sys.exit(subprocess.call([sys.executable, '-c', {LOOP!r}]))",
    "before an exec": f"{ASK}; import sys; os.execv(sys.executable, [sys.executable, '-c', {LOOP!r}])",
}


@pytest.mark.parametrize("when", EARLY_READS)
def test_a_rank_is_seen_in_every_interpreter_of_a_worker_from_its_start(tmp_path, when):
    command = [INSTEP, "run", "--workers", "1", "--dir", tmp_path, "--", sys.executable, "-c", EARLY_READS[when] + LOOP]
    result = subprocess.run(command, capture_output=True, text=True, timeout=280, check=False)
    is_refused = "has asked for its rank (<string>, line 1)" in result.stderr
    assert (is_refused, result.returncode != 0) == (when != "never",) * 2, result.stderr


def be_sound_about_the_rank():
    import pyarrow
    from accelerate import Accelerator

    accelerator = Accelerator(cpu=True)
    model = accelerator.prepare(nn.Linear(4, 1))
    accelerator.print(accelerator.is_main_process, dict(os.environ).keys() == os.environ.copy().keys())
    list(DataLoader(DATA))
    train(lambda _: DATA[:4], model=model)

    assert os.environ["RANK"] == "0"
    assert torch.compile(lambda x: x + get_rank() + len(os.environ["RANK"]), backend="eager", fullgraph=True)(
        DATA[0, 0]
    )
    readers = [torch.tensor, np.array, list, tuple, sorted, json.dumps, str, max, random.choice, DATA.__getitem__]
    readers += [lambda it: it[0], lambda it: [*it], lambda it: readers + it, pickle.dumps]
    for read in readers:
        train(lambda step, read=read: (read(step.samples), DATA[:4])[1])
    train(lambda step: DATA[step.samples], local_steps=2)
    with pytest.raises(instep.UsageError, match=r"pyarrow's, give it list\(step.samples\)"):
        train(lambda step: DATA[pyarrow.array(step.samples).to_pylist()])
    train(lambda step: DATA[pyarrow.array(list(step.samples)).to_pylist()])
    with own_job() as (job, model):
        given_up = next(job.steps())
        given_up.abort()
        assert not given_up.advance()
        sampler = instep.torch.Sampler(job, len(DATA))
        for step, batch in sampler.steps(DataLoader(DATA, batch_sampler=sampler), until=2):
            model(batch).sum().backward()
            assert step.advance()
    log("done")


def test_a_constant_batch_works_and_so_does_a_rank_beside_the_samples(cluster):
    in_a_worker(cluster, be_sound_about_the_rank)


def collectives():
    import torch.distributed.nn.functional as differentiable

    def compiled(x):
        all_reduce(x)
        return x + 1

    return [
        all_reduce,
        lambda x: dist.all_reduce(x, async_op=True).wait(),
        lambda x: dist.group.WORLD.allreduce([x]).wait(),
        lambda x: dist.all_reduce(x, group=dist.new_group([0])),
        lambda x: dist.reduce(x, 0),
        lambda x: dist.broadcast(x, 0),
        lambda x: dist.all_gather([x.clone()], x),
        lambda x: dist.gather(x, [x.clone()]),
        lambda x: dist.scatter(x, [x.clone()]),
        lambda x: dist.reduce_scatter(x, [x.clone()]),
        lambda x: dist.all_to_all_single(x.clone(), x),
        lambda x: dist.all_gather_object([None], 1),
        lambda x: dist.broadcast_object_list([1]),
        lambda x: functional.all_reduce(x, "sum", dist.group.WORLD) + 1,
        differentiable.all_reduce,
        torch.compile(compiled, backend="aot_eager", fullgraph=True),
    ]


def check_each_is_refused(calls, what, **options):
    with own_job(**options) as (job, model):
        for step in job.steps(2):
            for call in calls:
                with pytest.raises(instep.UsageError, match=f"has called {what}.*reaches no other worker"):
                    call(torch.ones(1))
                with job.evaluation():
                    call(torch.ones(1))
            model(DATA[step.samples]).sum().backward()
            step.advance()
            with pytest.raises(instep.UsageError, match="reaches no other worker"):
                calls[0](torch.ones(1))
            model.eval()
            calls[0](torch.ones(1))
            model.train()
    for call in calls:
        call(torch.ones(1))


def call_pytorchs_collectives():
    dist.init_process_group("gloo")
    check_each_is_refused(collectives(), "torch.distributed's")
    check_each_is_refused([all_reduce], "torch.distributed's allreduce", local_steps=2)
    with pytest.raises(instep.UsageError, match="reaches no other worker"):
        train(lambda _: (all_reduce(torch.ones(1)), DATA)[1], model=nn.Linear(4, 1).eval(), on_commit=pytest.fail)
    # A pretrained model comes in evaluation mode, and may be evaluated before its first step.
    with own_job(nn.Linear(4, 1).eval()) as (job, model):
        for step in job.steps(1):
            all_reduce(torch.ones(1))
            model.train()(DATA).sum().backward()
            assert step.advance()
    with pytest.raises(instep.UsageError, match="SyncBatchNorm is not supported"):
        train(None, model=nn.SyncBatchNorm(4))
    log("done")


def test_pytorchs_collectives_are_refused_in_a_job_except_in_an_evaluation(cluster):
    in_a_worker(cluster, call_pytorchs_collectives)


def call_accelerates_collectives(has_group):
    from accelerate import Accelerator
    from accelerate.utils import broadcast, broadcast_object_list, gather, gather_object

    accelerator = Accelerator(cpu=True)
    assert dist.is_initialized() == has_group
    calls = [accelerator.gather, accelerator.gather_for_metrics, accelerator.reduce, accelerator.pad_across_processes]
    calls += [gather, broadcast, lambda x: gather_object([x]), lambda x: broadcast_object_list([x])]
    check_each_is_refused(calls, "Accelerate's")
    log("done")


@pytest.mark.parametrize("has_group", [False, True])
def test_accelerates_collectives_are_refused_in_a_job_except_in_an_evaluation(cluster, has_group):
    in_a_worker(cluster, call_accelerates_collectives, "0" if has_group else "-1", has_group=has_group)


def use_a_group_of_one_rightly():
    import torch.distributed.checkpoint as checkpoint
    import torchmetrics

    dist.init_process_group("gloo")
    for options in {}, {"local_steps": 2}:
        model, metric = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4)), torchmetrics.SumMetric()
        wrapped, optimizer = nn.parallel.DistributedDataParallel(model), torch.optim.SGD(model.parameters(), 0.1)
        # A sharded optimizer, such as Muon, gathers what each rank has updated.
        optimizer.register_step_post_hook(lambda *_: dist.all_gather([torch.ones(1)], torch.ones(1)))
        with own_job(model, optimizer, **options) as (job, _):
            for step in job.steps(4):
                dist.barrier()
                wrapped(DATA[step.samples]).sum().backward()
                metric.update(1)
                assert metric.compute() == step.number
                assert step.advance()
            checkpoint.save(model.state_dict(), checkpoint_id=f"{os.environ['HARNESS_DIR']}/saved-{len(options)}")
    log("done")


def test_barriers_wrappers_metrics_checkpoints_and_optimizers_may_use_the_group_of_one(cluster):
    in_a_worker(cluster, use_a_group_of_one_rightly)


def span_two_workers(path):
    rank = int(os.environ["LOCAL_RANK"])
    dist.init_process_group("gloo", init_method=f"file://{path}", rank=rank, world_size=2)
    model = nn.Linear(4, 1)
    with pytest.raises(instep.UsageError, match="group of 2 processes"):
        instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1)
    log("refused")
    dist.barrier()


def test_a_process_group_of_several_workers_is_refused(cluster):
    cluster.host(span_two_workers, 2, {"path": str(cluster.dir / "group")}, env={"GLOO_SOCKET_IFNAME": "lo"}).wait(280)
    assert len(cluster.events("refused")) == 2


def accumulate_with_accelerate():
    from accelerate import Accelerator

    accelerator, model = Accelerator(gradient_accumulation_steps=2), nn.Linear(4, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    with pytest.raises(instep.UsageError, match="gradient_accumulation_steps=2"):
        with own_job(model, optimizer, global_batch=4):
            accelerator.backward(model(DATA).sum())
    with pytest.raises(instep.UsageError, match="gradient_accumulation_steps=2"):
        instep.torch.join(*accelerator.prepare(model, optimizer), global_batch=4)
    log("done")


def test_accelerates_accumulation_is_refused_before_any_resize(cluster):
    in_a_worker(cluster, accumulate_with_accelerate)
