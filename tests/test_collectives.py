"""Every operation on every type and size gives the right bits, and the same ones on all members."""

import hashlib
import random
import time

import ml_dtypes
import numpy as np
import pytest

import instep
from harness import Cluster, log

DTYPES = [np.dtype(dtype) for dtype in (np.float16, ml_dtypes.bfloat16, np.float32, np.float64, np.int32, np.int64)]
OPS = ["mean", "sample_mean", "sum", "min", "max"]
SHAPES = [(), (0,), (3, 0, 2), (1,), (7, 5), (100_003,)]


def digest(tensors) -> str:
    return hashlib.sha256(b"".join(name.encode() + tensor.tobytes() for name, tensor in tensors.items())).hexdigest()


def small_integers(rank, shape):
    return np.asarray(np.random.default_rng(rank).integers(-20, 20, shape))


def reference(op, parts, samples, dtype):
    """Exact in any order of summation, as the parts are small integers and the divisors powers of two."""
    weights = samples if op == "sample_mean" else [1] * len(parts)
    total = sum(weight * part for weight, part in zip(weights, parts, strict=True))
    mean = total // sum(weights) if dtype.kind == "i" else total / sum(weights)
    exact = {"sum": total, "min": np.min(parts, axis=0), "max": np.max(parts, axis=0)}.get(op, mean)
    return np.asarray(exact).astype(dtype)


def combine_everything(global_batch):
    cases = {f"{op} {dtype} {shape}": (op, dtype, shape) for op in OPS for dtype in DTYPES for shape in SHAPES}
    with instep.join({}, lambda update: log("applied", digest=digest(update)), global_batch=global_batch) as job:
        for step in job.steps(until=1):
            rank, size = step.membership.rank, len(step.membership.members)
            samples = step.all_gather("samples", len(step.samples)).wait()
            handles = {}
            for name, (op, dtype, shape) in random.sample(list(cases.items()), len(cases)):
                tensor = small_integers(rank, shape).astype(dtype, order="F" if rank % 2 else "C")
                handles[name] = step.submit(name, tensor, op)
            for name, (op, dtype, shape) in cases.items():
                expected = reference(op, [small_integers(other, shape) for other in range(size)], samples, dtype)
                np.testing.assert_array_equal(handles[name].wait(), expected, name, strict=True)
            assert step.commit()


@pytest.mark.parametrize(("workers", "global_batch"), [([4], 2), ([1, 1, 1, 1], 2), ([1, 5, 2], 4), ([2, 2], 16)])
def test_every_operation_type_and_shape(cluster, workers, global_batch):
    cluster.coordinator(min_workers=sum(workers))
    for count in workers:
        cluster.host(combine_everything, count, {"global_batch": global_batch})
    cluster.finish()
    digests = [event.digest for event in cluster.events("applied")]
    assert digests == [digests[0]] * sum(workers)


def combine_hard_cases():
    with instep.join({}, lambda update: log("applied", digest=digest(update)), batch=1) as job:
        for step in job.steps(until=1):
            rank = step.membership.rank

            def combined(name, by_rank, dtype, op="sum", step=step, rank=rank):
                return step.submit(f"{name} {dtype}", np.array(by_rank[rank], dtype), op).wait()

            # Rounded after each addition, or once for each host, these would lose their ones.
            assert combined("wide", [2048, 1, 1, 0], np.float16) == 2050
            assert combined("wide", [256, 1, 1, 0], ml_dtypes.bfloat16) == 258
            assert combined("no overflow", [60_000] * 4, np.float16, "mean") == 60_000
            assert combined("rounds down", [-1, 0, 0, 0], np.int32, "mean") == -1
            assert combined("exact", [2**60, 1, 1, 1], np.int64) == 2**60 + 3
            for dtype in DTYPES[:4]:
                assert combined("infinite", [1, np.inf, 1, 1], dtype, "mean") == np.inf
                assert np.isnan(combined("opposed", [1, np.inf, -np.inf, 1], dtype))
                for op in OPS:
                    assert np.isnan(combined(f"nan {op}", [1, -np.nan, np.nan, 1], dtype, op))
            assert step.commit()


def test_half_precision_is_rounded_once_and_nans_are_identical_everywhere(cluster):
    cluster.run(combine_hard_cases)
    digests = [event.digest for event in cluster.events("applied")]
    assert digests == [digests[0]] * 4


def sum_with_random_timing(pause_s):
    with instep.join({}, lambda update: log("applied", step=update.step, digest=digest(update)), batch=1) as job:
        for step in job.steps(until=3):
            for index in random.sample(range(60), 60):
                draw = np.random.default_rng([step.membership.rank, step.number, index])
                size = 1 + index**3
                tensor = draw.normal(size=size) * 10.0 ** draw.integers(-3, 4, size)
                step.submit(f"t{index}", tensor.astype(DTYPES[index % 4]), OPS[index % 3])
                time.sleep(random.uniform(0, pause_s))
            assert step.commit()


def test_two_runs_give_the_same_bits_however_the_timing_differs(tmp_path_factory):
    runs = []
    for pause_s in (0, 0.01):
        with Cluster(tmp_path_factory.mktemp("run")) as cluster:
            cluster.run(sum_with_random_timing, hosts=3, workers=2, args={"pause_s": pause_s}, patience=30)
            runs.append({(event.step, event.digest) for event in cluster.events("applied")})
    assert len(runs[0]) == 3 and runs[0] == runs[1]


def sum_400_mib():
    pattern = np.arange(100 * 2**20, dtype=np.int32) % 1_000_003

    def apply(update):
        log("applied", right=np.array_equal(update["big"], pattern * 3 * update.step))

    with instep.join({}, apply, batch=1) as job:
        for step in job.steps(until=2):
            factor = (step.membership.rank + 1) * step.number
            if step.number == 1:
                step.submit("big", (pattern * factor).astype(np.float32), "sum")
            else:
                buffer = step.buffer("big", pattern.shape, np.float32, "sum")
                np.multiply(pattern, factor, out=buffer.array)
                buffer.submit()
            assert step.commit()


@pytest.mark.own_cores
def test_a_tensor_of_400_mib(cluster):
    cluster.run(sum_400_mib, hosts=2, workers=1, patience=60)
    assert [event.right for event in cluster.events("applied")] == [True] * 4


def broadcast_gather_and_barrier():
    def apply(update):
        assert list(update) == ["from 2", "ranks", "rows"]

    def rows(rank):
        return np.full((rank, 2), [-0.0, -rank], np.float32)

    with instep.join({}, apply, batch=1) as job:
        for step in job.steps(until=2):
            rank = step.membership.rank
            assert step.broadcast("from 2", np.full(3, rank), root=2).wait().tolist() == [2, 2, 2]
            gathered = step.all_gather("rows", rows(rank)).wait()
            assert gathered.tobytes() == np.concatenate([rows(other) for other in range(4)]).tobytes()
            assert step.all_gather("ranks", rank).wait().tolist() == [0, 1, 2, 3]
            time.sleep(0.05 * rank)
            log("arrived", step=step.number)
            step.barrier("all here")
            log("passed", step=step.number)
            assert step.commit()


def test_broadcast_uneven_all_gather_and_barrier(cluster):
    cluster.run(broadcast_gather_and_barrier, patience=30)
    for number in (1, 2):
        arrived, passed = cluster.events("arrived", step=number), cluster.events("passed", step=number)
        assert len(passed) == 4 and max(event.time for event in arrived) < min(event.time for event in passed)
