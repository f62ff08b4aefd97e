"""Workers of several processes, whose every step is compared with that of one plain process in float64."""

import itertools
import json
import os
import signal
import threading

import pytest
import torch
from safetensors.torch import load_file
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Partial, Shard

import instep.torch
from group_training import Recipe, check_every_step, plain_model, records_of, train
from harness import log, wait_until
from instep.torch._devices import backends, device_state, snapshot_copy

pytestmark = pytest.mark.timeout(600)

SHORT_LAST_STEP = {"global_batch": 12, "micro_batch": 2, "samples": 65}
RECIPES = {
    "one process": (1, {"evaluates": True, "has_average": True}),
    "mixed precision": (2, {"is_mixed": True, "optimizer": "SGD", "checkpoints": True}),
    "compiled": (2, {"compiles": True, "has_average": True, "evaluates": True}),
    "accumulating": (3, SHORT_LAST_STEP | {"holds_gradients_back": True, "samples": 62}),
    "scaled": (4, {"has_scaler": True, "batch": 1, "samples": 22, "overflows_in": 2}),
    "partly sharded": (2, SHORT_LAST_STEP | {"leaves_root_plain": True, "clip": 0.1}),
    "portable": (3, {"optimizer": "portable", "leaves_root_plain": True, "clip": 0.1, "overflows_in": 2}),
    "sums in the optimizer": (3, {"optimizer": "LARS", "overflows_in": 3}),
    "products in the optimizer": (2, {"optimizer": "Muon"}),
    "unused parameters": (2, {"reduces_unused": True}),
    "replicated": (3, SHORT_LAST_STEP | {"is_sharded": False, "has_scaler": True}),
    "wrapped in DDP": (2, {"is_sharded": False, "has_ddp": True, "is_mixed": True, "optimizer": "SGD", "samples": 21}),
}


def run_alone(cluster, processes, steps, fields, **options):
    args = {"steps": steps, **fields}
    return cluster.host(train, args=args, processes=processes, dir=cluster.dir / "job", patience=300, **options)


@pytest.mark.parametrize("name", RECIPES)
def test_a_group_trains_and_resumes_as_one_plain_process_would(cluster, name):
    processes, fields = RECIPES[name]
    for steps in 3, 6:
        cluster.finish(run_alone(cluster, processes, steps, fields))
    seen = check_every_step(cluster, **fields)
    assert sorted(seen) == list(range(fields.get("samples", 6 * 2 * processes)))


@pytest.mark.parametrize("is_sharded", [True, False])
def test_every_step_is_right_on_an_accelerator(cluster, is_sharded):
    fields = {"device": "fake", "is_sharded": is_sharded, "has_average": True}
    for steps in 3, 6:
        cluster.finish(run_alone(cluster, 3, steps, fields))
    check_every_step(cluster, **fields)
    assert not [fault for event in cluster.events("counted") for fault in event.faults]


@pytest.mark.parametrize(("fails_in", "leaves"), [("forward", False), ("backward", False), ("forward", True)])
def test_a_step_is_repeated_after_an_exception_inside_a_pass(cluster, fails_in, leaves):
    fields = {"fails_in": fails_in, "leaves_failed_step": leaves}
    cluster.finish(run_alone(cluster, 2, 4, fields))
    assert len(check_every_step(cluster, **fields)) == 16


def test_a_state_with_the_same_noise_in_every_shard_is_never_saved_or_trained_on(cluster):
    host = run_alone(cluster, 2, 5, {"draws_in": 3}, keep_every=1)
    assert host.wait(200) != 0 and "all shards of a tensor would get the same noise" in host.output()
    assert max(event.step for event in cluster.events("applied")) == 2
    cluster.finish(run_alone(cluster, 2, 5, {}))
    assert len(check_every_step(cluster)) == 20


def reduce_in_apply():
    distributed = torch.distributed
    distributed.init_process_group("gloo")
    mesh, process = distributed.init_device_mesh("cpu", (3,)), distributed.get_rank()
    model = fully_shard(torch.nn.Linear(2, 2), mesh=mesh)
    # Whether the small term survives depends on the order.
    inputs = [torch.arange(1.0, 7.0) * size for size in (1, 2**30, -(2**30))]
    inputs = [torch.stack([inputs[it % 3][at] for at, it in enumerate(range(first, first + 6))]) for first in range(3)]
    total, own, part = inputs[0] + inputs[1] + inputs[2], inputs[process], slice(2 * process, 2 * process + 2)

    def on_apply(_):
        results = [torch.empty(2) for _ in range(2)]
        distributed.reduce_scatter(results[0], list(own.chunk(3)))
        distributed.reduce_scatter_tensor(results[1], own, async_op=True).wait()
        results.append(DTensor.from_local(own, mesh, [Partial()]).redistribute(mesh, [Shard(0)]).to_local())
        assert all(torch.equal(each, total[part]) for each in results)
        distributed.reduce(at_root := own.clone(), 1)
        assert process != 1 or torch.equal(at_root, total)
        distributed.all_reduce(product := own.clone(), distributed.ReduceOp.PRODUCT)
        assert torch.equal(product, inputs[0] * inputs[1] * inputs[2])
        log("reduced")

    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, on_apply=on_apply) as job:
        for step in job.steps(1):
            model(torch.full((2,), float(step.samples[0]))).sum().backward()
            step.advance()


def test_reductions_in_apply_are_made_in_the_order_of_the_processes(cluster):
    cluster.finish(cluster.host(reduce_in_apply, processes=3, patience=300))
    assert len(cluster.events("reduced")) == 3


def gather_ahead():
    torch.distributed.init_process_group("gloo")
    model, mesh = torch.nn.Linear(2, 2), torch.distributed.init_device_mesh("cpu", (2,))
    average = torch.nn.Linear(2, 2).requires_grad_(False)
    fully_shard(model, mesh=mesh), fully_shard(average, mesh=mesh)

    @torch.no_grad()
    def on_apply(update):
        for each in model, average:
            each.bias.fill_(update.step)

    options = {"batch": 1, "extra_state": {"average": average}, "on_apply": on_apply}
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), **options) as job:
        for step in job.steps(3):
            # PyTorch advises this before loading a batch. A worker that then has no samples makes no pass.
            model.unshard(async_op=True), average.unshard(async_op=True)
            step.advance()
            with torch.no_grad():
                log("biases", step=step.number, values=[it(torch.zeros(2)).tolist() for it in (model, average)])


def test_weights_that_were_gathered_ahead_do_not_outlive_their_step(cluster):
    cluster.finish(cluster.host(gather_ahead, processes=2, patience=300))
    assert len(cluster.events("biases")) == 6
    for event in cluster.events("biases"):
        assert event.values == [[event.step] * 2] * 2


def begin_counting():
    """Counts all that crosses the bus, except for snapshots, which are drained during any number of steps."""
    import fake_accelerator
    import fake_collectives  # noqa: F401

    device_state.MOST_FETCHED_BYTES = 0
    fake_accelerator.uncounted_streams.append(backends.stream_for("snapshots", torch.empty(0).to("fake").device))
    torch.distributed.init_process_group("gloo")
    return fake_accelerator


def count_bytes(is_sharded):
    fake_accelerator = begin_counting()
    model = torch.nn.Linear(4096, 4096, bias=False).to("fake")
    if is_sharded:
        fully_shard(model, mesh=torch.distributed.init_device_mesh("fake", (2,)))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, clip_grad_norm=1) as job:
        for step in job.steps(5):
            model(torch.full((1, 4096), step.samples[0] / 100).to("fake")).sin().mean().backward()
            step.advance()
            counts, gradients = fake_accelerator.counts, model.weight.nbytes
            log("counted", step=step.number, process=job.process, counts=counts, gradients=gradients)
            fake_accelerator.counts.clear()


@pytest.mark.parametrize("is_sharded", [True, False])
def test_each_process_moves_its_share_of_the_gradients_over_the_bus(cluster, is_sharded):
    cluster.finish(cluster.host(count_bytes, args={"is_sharded": is_sharded}, processes=2, patience=300))
    for process, way in itertools.product(range(2), ["to host", "to device"]):
        # The first step also has the bytes of joining.
        later = [it for it in cluster.events("counted", process=process) if it.step > 1]
        assert len(later) == 4 and all(0.5 <= it.counts[way] / it.gradients <= 0.55 for it in later), later


def count_bytes_of_many_tensors():
    fake_accelerator = begin_counting()
    # A shard has 2 MiB, like that of a 1.3B model's attention. The bias keeps it from ending where a block does.
    model = torch.nn.Sequential(torch.nn.Linear(2048, 2048), torch.nn.Linear(2048, 2048)).to("fake")
    fully_shard(model, mesh=torch.distributed.init_device_mesh("fake", (8,)))
    with instep.torch.join(model, torch.optim.AdamW(model.parameters()), batch=1, clip_grad_norm=1) as job:
        for step in job.steps(5):
            model(torch.full((1, 2048), step.samples[0] / 100).to("fake")).sin().mean().backward()
            step.advance()
            share = sum(it.nbytes for it in model.parameters()) / 8
            log("counted", step=step.number, process=job.process, counts=fake_accelerator.counts, share=share)
            fake_accelerator.counts.clear()


def test_each_of_eight_processes_moves_at_most_a_tenth_more_than_its_share(cluster):
    cluster.finish(cluster.host(count_bytes_of_many_tensors, processes=8, patience=300), timeout=400)
    for process, way in itertools.product(range(8), ["to host", "to device"]):
        later = [it for it in cluster.events("counted", process=process) if it.step > 1]
        shares = [it.counts[way] / it.share for it in later]
        assert len(shares) == 4 and min(shares) >= 1 and sum(shares) / 4 <= 1.1, later


def train_while_a_snapshot_drains(**fields):
    """One process's copy is held up until the group has taken three more steps."""
    may_read, held_in = threading.Event(), []
    read, advance = snapshot_copy.SnapshotCopy.read, instep.torch.Step.advance

    def held_read(copy, start, end):
        if copy.is_frozen:
            held_in.append(None)
            may_read.wait()
        return read(copy, start, end)

    def counting_advance(step):
        if held_in and next(steps_since) == 3:
            log("drained", step=step.number)
            may_read.set()
        return advance(step)

    if os.environ["RANK"] == "1":
        steps_since = itertools.count()
        snapshot_copy.SnapshotCopy.read, instep.torch.Step.advance = held_read, counting_advance
    train(**fields)


def test_steps_go_on_while_a_sharded_snapshot_is_drained_and_the_job_resumes_from_it(cluster):
    fields = {"device": "fake"}
    cluster.coordinator(patience=300, store=f"file://{cluster.dir}/store")
    first = cluster.host(train_while_a_snapshot_drains, args=fields, processes=2)
    [drained] = cluster.wait_events("drained", timeout=240)
    cluster.wait_status(lambda status: status["snapshot"], "the snapshot", timeout=120)
    first.kill()
    last = max(event.step for event in cluster.events("applied"))
    assert cluster.host(train, args={"steps": last + 2, **fields}, processes=2).wait(240) == 0
    assert not cluster.events("applied", step=1, replayed=True) and drained.step > 3
    check_every_step(cluster, **fields)
    assert not [fault for event in cluster.events("counted") for fault in event.faults]


def steps_with(cluster, members, count=2):
    after = len(cluster.events("receipt", members=members))
    cluster.wait_events("receipt", after + count * members, timeout=200, members=members)


@pytest.mark.parametrize(
    ("sizes", "fields"),
    [
        ((2, 2, 2), {"global_batch": 12, "micro_batch": 1, "evaluates": True}),
        ((3, 3, 3), {"has_average": True}),
        ((4, 4, 4), {"global_batch": 7, "optimizer": "SGD"}),
        ((3, 2, 1), {"is_sharded": False, "global_batch": 5}),
    ],
)
def test_every_step_is_right_through_an_abort_a_kill_a_pause_and_a_join(cluster, sizes, fields):
    faults = [("early-abort", "host-1", 0), ("abort", "host-0", 1), ("kill", "host-1", 1), ("pause", "host-0", 1)]

    def host(number, **args):
        return cluster.host(train, args={"faults": faults, **args, **fields}, processes=sizes[number], restarts=1)

    cluster.coordinator(patience=10)
    host(0), host(1, waits_for="begun"), host(2, waits_for="late")
    steps_with(cluster, 1)
    cluster.flag("begun")
    for kind in "early-abort", "abort", "kill":
        steps_with(cluster, 2)
        cluster.flag(kind)
        cluster.wait_events("fault", kind=kind)
    wait_until(lambda: len({it.pid for it in cluster.events("applied", host="host-1")}) == 2, "the restart", 200)
    steps_with(cluster, 2)
    cluster.flag("pause")
    paused = cluster.wait_events("fault", kind="pause")[0]
    steps_with(cluster, 1)
    os.kill(paused.pid, signal.SIGCONT)
    cluster.flag("late")
    steps_with(cluster, 3)
    cluster.operate("stop")
    cluster.finish()
    assert check_every_step(cluster, **fields)
    assert cluster.events("applied", replayed=True)


def export(cluster, name, *options, job="job"):
    done = cluster.command("export", "--dir", cluster.dir / job, *options, "--out", cluster.dir / name)
    assert done.returncode == 0, done.stderr
    return cluster.dir / name


def contents(path):
    """The library writes the header's metadata in any order."""
    data = path.read_bytes()
    end = 8 + int.from_bytes(data[:8], "little")
    return json.loads(data[8:end]), data[end:]


def test_the_saved_state_does_not_depend_on_the_number_of_processes_which_may_change_after_a_clean_end(cluster):
    fields = {"global_batch": 6, "has_average": True}
    cluster.finish(run_alone(cluster, 2, 4, fields, keep_every=2))
    whole = contents(export(cluster, "whole.safetensors"))
    # Each fork loads step 4, checks its hash, and saves it again.
    for processes in 1, 3:
        fork = cluster.dir / f"fork-{processes}"
        assert cluster.command("fork", "--from", cluster.dir / "job", "--step", 4, "--dir", fork).returncode == 0
        cluster.finish(cluster.host(train, args={"steps": 4, **fields}, processes=processes, dir=fork, patience=300))
        assert contents(export(cluster, "fork.safetensors", job=fork.name)) == whole
    cluster.finish(run_alone(cluster, 3, 7, fields))
    check_every_step(cluster, **fields)
    for step, options in (2, ["--step", 2]), (7, []):
        model = plain_model(Recipe(**fields), seed=9)
        missing = model.load_state_dict(
            load_file(export(cluster, "model.safetensors", "--weights", *options)), strict=False
        )
        assert not missing.unexpected_keys and set(missing.missing_keys) <= {"head.weight", "embed.weight"}
        weights = records_of(cluster, step)[0]["weights"]
        assert all(torch.equal(weight, weights[name]) for name, weight in model.named_parameters())


def test_a_log_is_replayed_only_with_its_own_number_of_processes(cluster):
    first = run_alone(cluster, 2, None, {}, save="log")
    cluster.wait_events("receipt", timeout=200, step=2)
    first.kill()
    other = run_alone(cluster, 3, None, {}, save="log")
    assert other.wait(200) != 0
    assert "was taken with the model sharded over 2 processes, and this worker has 3" in other.output()
    last = max(event.step for event in cluster.events("receipt"))
    cluster.finish(run_alone(cluster, 2, last + 2, {}, save="log"))


@pytest.mark.parametrize("is_sharded", [True, False])
def test_a_job_is_sharded_or_not_for_good(cluster, is_sharded):
    cluster.finish(run_alone(cluster, 1, 1, {"is_sharded": is_sharded}))
    other = run_alone(cluster, 1, 2, {"is_sharded": not is_sharded})
    assert other.wait(200) != 0
    assert "begin a new job from `instep export --weights`" in other.output()
