"""Workers of several processes, in calm jobs: what each process gets, and what the job gets from them together."""

import os
import pickle
import subprocess
import sys
import time

import numpy as np
import pytest

import instep
import instep.data
from harness import INSTEP, log
from instep import _native
from instep._process.group import gather

SIZE = 11


def gradient(samples, w):
    """The mean over some samples of a gradient that depends on the state."""
    rows = [np.sin(np.arange(SIZE) * (sample + 1) + w) for sample in samples]
    return np.mean(rows, axis=0) if rows else np.full(SIZE, np.nan)


def replay(steps):
    """The state of one plain process that has trained on each step's samples."""
    w = np.zeros(SIZE)
    for samples in steps:
        w -= 0.1 * gradient(samples, w)
    return w


def submit_in_parts(job, step, own):
    """As a reduce-scatter would: each process writes some elements of the group's mean."""
    weights, gradients = zip(*gather("gradients", (step._share_weight, own)), strict=True)
    mean = sum(weight * each for weight, each in zip(weights, gradients, strict=True) if weight) / (sum(weights) or 1)
    start, stop = (SIZE * process // job.processes for process in (job.process, job.process + 1))
    buffer = step.buffer("grad/w", SIZE, "float64", "sample_mean", part=range(start, stop))
    buffer.array[:] = np.broadcast_to(mean, SIZE)[start:stop]
    buffer.submit()


def train(until=None, in_parts=False, **batching):
    state = {"w": np.zeros(SIZE) if _native.place_in_group()[0] == 0 else np.ones(SIZE)}

    def apply(update):
        state["w"] -= 0.1 * update["grad/w"]

    def on_commit(receipt):
        log("receipt", step=receipt.step, samples=receipt.samples, process=job.process, members=len(receipt.members))

    with instep.join(state, apply, on_commit=on_commit, **batching) as job:
        for step in job.steps(until):
            own = gradient(step.samples, state["w"])
            if in_parts:
                submit_in_parts(job, step, own)
            else:
                step.submit("grad/w", own, "sample_mean")
            step.advance()
        log("end", w=state["w"].tolist(), worker=job.worker, process=job.process, outcome=job.outcome)


def check_against_one_process(cluster, processes, samples):
    steps = {}
    for receipt in cluster.events("receipt"):
        steps.setdefault(receipt.step, []).extend(receipt.samples)
    assert sorted(sample for step in steps.values() for sample in step) == list(range(samples))
    ends = cluster.events("end", outcome="finished")
    assert len(ends) == processes and all(end.w == ends[0].w for end in ends)
    np.testing.assert_allclose(ends[0].w, replay(steps[number] for number in sorted(steps)), rtol=0, atol=1e-12)


@pytest.mark.parametrize("in_parts", [False, True], ids=["copies", "parts"])
@pytest.mark.parametrize("batching", [{"batch": 2}, {"global_batch": 10, "micro_batch": 2}], ids=["batch", "global"])
def test_groups_of_any_size_and_plain_workers_train_as_one_process(cluster, batching, in_parts):
    cluster.coordinator(min_workers=4, patience=60)
    args = {"samples": 83, "in_parts": in_parts, **batching}
    cluster.finish(*[cluster.host(train, workers, args, processes=size) for workers, size in [(1, 3), (2, 2), (1, 1)]])
    check_against_one_process(cluster, processes=8, samples=83)
    assert {receipt.members for receipt in cluster.events("receipt", step=1)} == {4}
    assert len({end.worker for end in cluster.events("end")}) == 4


def test_a_job_goes_on_with_another_number_of_processes(cluster):
    host = cluster.host(train, args={"batch": 1, "until": 5}, processes=3)
    cluster.finish(host)
    cluster.finish(cluster.host(train, args={"batch": 1, "until": 9}, processes=2, dir=cluster.dir / host.name))
    ends = cluster.events("end")[-2:]
    steps = [range(3 * step, 3 * step + 3) for step in range(5)] + [range(at, at + 2) for at in range(15, 23, 2)]
    np.testing.assert_allclose([end.w for end in ends], [replay(steps)] * 2, rtol=0, atol=1e-12)


def log_environment():
    names = "RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE", "MASTER_ADDR", "MASTER_PORT"
    place = {name: os.environ[name] for name in names}
    with instep.join({}, id, batch=1) as job:
        log("place", **place, process=job.process, processes=job.processes, worker=job.worker)


def test_each_process_is_told_its_place(cluster):
    cluster.finish(cluster.host(log_environment, 2, processes=3))
    places = sorted(cluster.events("place"), key=lambda place: place.LOCAL_RANK)
    assert [(place.LOCAL_RANK, place.RANK, place.process) for place in places] == [
        (str(number), str(number % 3), number % 3) for number in range(6)
    ]
    assert {(it.WORLD_SIZE, it.processes, it.LOCAL_WORLD_SIZE, it.MASTER_ADDR) for it in places} == {
        ("3", 3, "6", "127.0.0.1")
    }
    groups = [(place.MASTER_PORT, place.worker) for place in places]
    assert groups == [groups[0]] * 3 + [groups[3]] * 3 and not set(groups[0]) & set(groups[3])


def use_every_operation():
    results = {}
    with instep.join({}, results.update, batch=1, local=[results]) as job:
        for step in job.steps(1):
            number = step.membership.rank * 3 + job.process
            step.weight = number
            value = np.array([number, -number], np.float32)
            tensors = {op: value for op in ("mean", "sample_mean", "sum", "min", "max")}
            # Each process has an order of its own.
            for op in np.roll(list(tensors), number).tolist():
                step.submit(op, np.full(2, np.nan, np.float32) if op == "sample_mean" and not number else value, op)
            step.submit("count", np.array([number]), "sum")
            step.broadcast("broadcast", value, root=1)
            gathered = step.all_gather("gather", np.full((number % 3, 2), number))
            step.barrier()
            if number == 4:
                log("waited", rows=gathered.wait()[:, 0].tolist())
            receipt = step.commit()
            log("results", rank=receipt.rank, samples=receipt.samples, **{k: v.tolist() for k, v in results.items()})


def test_the_processes_tensors_are_combined_like_those_of_workers(cluster):
    cluster.coordinator(min_workers=2, patience=60)
    cluster.finish(cluster.host(use_every_operation, 2, processes=3))
    results = cluster.events("results")
    assert sorted((each.rank, each.samples) for each in results) == [(number // 3, [number]) for number in range(6)]
    for each in results:
        assert (each.mean, each.sum, each.min, each.max) == ([2.5, -2.5], [15, -15], [0, -5], [5, 0])
        assert (each.count, each.broadcast) == ([15], [3, -3])
        np.testing.assert_allclose(each.sample_mean, [55 / 15, -55 / 15], rtol=1e-6)
    assert [event.rows for event in cluster.events("waited")] == [[1, 2, 2, 4, 5, 5]]


class Sharded:
    """To the runtime it is sharded, although every process has all of it."""

    _instep_is_sharded = True

    def state_dict(self):
        return {}

    def load_state_dict(self, _):
        pass


def deal(is_sharded, **batching):
    results = {}
    with instep.join(Sharded() if is_sharded else {}, results.update, local=[results], **batching) as job:
        expected = None
        for step in job.steps():
            assert expected in (None, step.samples)
            [expected] = job.upcoming(1)
            step.submit("count", len(step.samples), "sum")
            step.submit("mean", float(np.mean(step.samples or [0])), "sample_mean")
            is_padding, receipt = step._is_padding, step.commit()
            fields = {name: value.item() for name, value in results.items()}
            log(
                "step", at=(step.number, job.process), dealt=step.samples, own=receipt.samples, pad=is_padding, **fields
            )
        calls = []
        sums = job.evaluate(lambda items: calls.append(len(items)) or {"sum": sum(items), "count": len(items)}, 101)
        log("evaluated", calls=calls, **sums)


def test_the_processes_of_a_sharded_model_make_the_same_passes_and_padding_counts_for_nothing(cluster):
    args = {"is_sharded": True, "global_batch": 6, "micro_batch": 1, "samples": 8}
    cluster.finish(cluster.host(deal, args=args, processes=3))
    steps = sorted(cluster.events("step"), key=lambda step: step.at)
    assert [step.dealt for step in steps] == [[0, 1], [2, 3], [4, 5], [6], [7], [6]]
    assert [(step.own, step.pad) for step in steps[3:]] == [([6], False), ([7], False), ([], True)]
    assert [(step.count, step.mean) for step in steps] == [(6, 2.5)] * 3 + [(2, 6.5)] * 3
    evaluations = cluster.events("evaluated")
    assert [(each.sum, each.count, each.calls) for each in evaluations] == [(5050, 101, evaluations[0].calls)] * 3


def test_the_processes_of_a_replicated_model_share_samples_and_evaluations_without_padding(cluster):
    cluster.finish(cluster.host(deal, args={"is_sharded": False, "batch": 2, "samples": 8}, processes=3))
    steps = sorted(cluster.events("step"), key=lambda step: step.at)
    assert [step.dealt for step in steps] == [step.own for step in steps] == [[0, 1], [2, 3], [4, 5], [6], [7], []]
    evaluations = cluster.events("evaluated")
    assert [(each.sum, each.count) for each in evaluations] == [(5050, 101)] * 3
    assert sum(sum(each.calls) for each in evaluations) == 101


def exchange_everywhere():
    group, seen = _native.group(), []

    def exchange(label):
        assert group.exchange(label, pickle.dumps(group.process)) == [pickle.dumps(each) for each in range(3)]
        seen.append(label)

    class State:
        def state_dict(self):
            return {}

        def load_state_dict(self, _):
            exchange("load")

    def apply(_):
        exchange("apply")

    exchange("before")
    assert [len(each) for each in group.exchange("much", bytes(3_000_000 * group.process))] == [0, 3_000_000, 6_000_000]
    state = State()
    for until in 1, 2:
        with instep.join(state, apply, batch=1, on_commit=lambda _: exchange("receipt"), local=[apply]) as job:
            for step in job.steps(until):
                exchange("loop")
                step.commit()
    log("seen", labels=seen)


def test_the_processes_exchange_bytes_before_join_in_the_loop_and_inside_the_jobs_calls(cluster):
    cluster.finish(cluster.host(exchange_everywhere, processes=3))
    assert [event.labels for event in cluster.events("seen")] == [
        ["before", *["load", "loop", "apply", "receipt"] * 2]
    ] * 3


def read_shards():
    sizes = {"global_batch": 12, "micro_batch": 2}
    data = instep.data.Shards([20] * 3, lambda shard, start: range(20 * shard + start, 20 * (shard + 1)), **sizes)
    with instep.join({}, id, samples=60, **sizes) as job:
        for step in job.steps():
            items = [data[position] for position in step.samples]
            if step.advance():
                log("read", items=items)


def test_the_processes_read_each_item_of_a_data_set_once(cluster):
    cluster.coordinator(min_workers=2, patience=60)
    cluster.finish(*[cluster.host(read_shards, processes=size) for size in (4, 2)])
    assert sorted(item for each in cluster.events("read") for item in each.items) == list(range(60))


def keep_buffers():
    kept = []
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(5):
            buffer = step.buffer("x", 1000, "float32")
            buffer.array[:] = step.number
            buffer.submit()
            if job.process == step.number % 2:
                kept.append((step.number, buffer.array))
            step.advance()
        assert all((array == number).all() for number, array in kept)


def test_a_buffer_that_any_process_keeps_is_left_alone(cluster):
    cluster.finish(cluster.host(keep_buffers, processes=2))


def overflow_once():
    state = {"w": np.zeros(3)}

    def apply(update):
        state["w"] += update["grad/w"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(4):
            step.submit("grad/w", np.full(3, np.inf if (step.number, job.process) == (2, 1) else 1.0))
            step.advance()
        log("end", w=state["w"].tolist())


def test_a_step_that_spoils_the_state_is_undone_in_every_process(cluster):
    cluster.finish(cluster.host(overflow_once, processes=3))
    assert [end.w for end in cluster.events("end")] == [[3, 3, 3]] * 3


def rest_in_one_process():
    with instep.join({}, id, batch=1, timeout=3) as job:
        for step in job.steps():
            if (step.number, job.process) == (1, 1):
                job.excuse(60)
                time.sleep(4)
                job.excuse(0)
            step.advance()
            if step.number == 2:
                with job.aside():
                    time.sleep(4 * (job.process == 0))
            if step.number == 3:
                break
        time.sleep(4 * (job.process == 0))
        log("end")


def test_long_work_of_one_process_is_no_timeout_if_it_is_excused_aside_or_after_the_loop(cluster):
    cluster.finish(cluster.host(rest_in_one_process, processes=2))
    assert len(cluster.events("end")) == 2


@pytest.mark.parametrize("flags", [["0"], ["65"], ["2", "--attach", "@nowhere"]])
def test_a_wrong_number_of_processes_is_refused(flags):
    command = [INSTEP, "run", "--workers", "1", "--processes", *flags]
    command += [] if "--attach" in flags else ["--", sys.executable, "-c", ""]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2 and "--processes" in result.stderr
