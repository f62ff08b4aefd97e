"""`step.weight`: a member's weight in `sample_mean`, and in the average of PyTorch's gradients."""

import os

import ml_dtypes
import numpy as np
import pytest

import instep
from harness import await_flag, host_name, local_rank, log

BATCH = 3
# For each step, the weights of four workers. `None` sets none.
WEIGHTS = [
    *[(None,) * 4] * 5,
    (700, 3, 41, 90_000),
    (5, None, None, None),
    (0, 0, 7, 1),
    (0, 0, 0, 0),
    (0.25, 1.5, 0.001, 0),
    (1e15, 1e15, 1, 1e15),
    (1e-9, 3e-9, 0, 0),
    (None,) * 4,
]
VALUES = (-8, 3, 100, 17)
TOLERANCES = {"float16": 2**-10, "bfloat16": 2**-7, "float32": 1e-6, "float64": 1e-9}


def own_index():
    return 2 * int(host_name()[-1]) + local_rank()


def is_whole(weights):
    return all(weight is None or weight % 1 == 0 for weight in weights)


def average_with_weights():
    def apply(update):
        log("applied", step=update.step, results={name: float(update[name][0]) for name in update})

    with instep.join({}, apply, batch=BATCH) as job:
        for step in job.steps(until=len(WEIGHTS)):
            weight, value = WEIGHTS[step.number - 1][own_index()], VALUES[own_index()]
            assert step.weight == BATCH
            if weight is not None:
                step.weight = weight
                assert step.weight == weight
            for dtype in (np.float16, ml_dtypes.bfloat16, np.float32, np.float64):
                step.submit(dtype.__name__, np.full(5, np.nan if weight == 0 else value, dtype), "sample_mean")
            if is_whole(WEIGHTS[step.number - 1]):
                step.submit("int64", np.array([value]), "sample_mean")
            step.submit("greatest", np.array([np.finfo(np.float32).max]), "sample_mean")
            step.submit("mean", np.array([float(value)]))
            step.advance()


def test_sample_mean_is_the_mean_by_weights_and_no_other_operation_changes(cluster):
    cluster.run(average_with_weights, patience=600)
    for number, given in enumerate(WEIGHTS, 1):
        first, *others = (event.results for event in cluster.events("applied", step=number))
        assert others == [first] * 3
        weights = [BATCH if weight is None else weight for weight in given]
        expected = np.average(VALUES, weights=weights) if any(weights) else 0
        for name, tolerance in TOLERANCES.items():
            assert first[name] == pytest.approx(expected, rel=tolerance, abs=tolerance), (given, name)
        assert first.get("int64") == (expected // 1 if is_whole(given) else None)
        assert first["greatest"] == pytest.approx(float(np.finfo(np.float32).max) * any(weights))
        assert first["mean"] == np.mean(VALUES)


def lose_the_last_host():
    state = {"total": np.zeros(1)}

    def apply(update):
        state["total"] += update["x"]
        log("applied", step=update.step, x=float(update["x"][0]), replayed=update.replayed)

    index = int(host_name()[-1])
    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            log("computed", step=step.number)
            step.weight = 10**index
            step.submit("x", np.array([float(VALUES[index])]), "sample_mean")
            if (step.number, index) == (3, 2):
                await_flag("die")
                os._exit(1)
            step.commit()


def test_weights_are_carried_through_a_resize_and_a_replay_has_the_same_bits(cluster):
    cluster.coordinator(min_workers=3, patience=600, store=cluster.store())
    for _ in range(3):
        cluster.host(lose_the_last_host)
    cluster.wait_events("computed", 3, step=3)
    cluster.operate("resize", "--min-workers", 2)
    cluster.flag("die")
    applied = cluster.wait_events("applied", 2, step=3)
    assert [event.x for event in applied] == [(-8 + 30) / 11] * 2
    assert len(cluster.events("computed", step=3)) == 3, "nobody has computed the step twice"
    joiner = cluster.host(lose_the_last_host)
    replayed = cluster.wait_events("applied", host=joiner.name, replayed=True)[0]
    assert {event.x for event in cluster.wait_events("applied", 3, step=replayed.step)} == {replayed.x}


@pytest.fixture
def step():
    with instep.join({}, lambda update: None, batch=BATCH) as job:
        yield next(job.steps())


def test_a_bad_weight_is_refused_and_changes_nothing(step):
    for weight in (-1, np.nan, np.inf, 1e16, 10**400, 1e-13, "3", None, 1j, np.complex64(1), [1], np.ones(2)):
        with pytest.raises(instep.UsageError, match="weight"):
            step.weight = weight
        assert step.weight == BATCH
    for weight in (np.int32(5), np.float32(0.5), np.array(7), ml_dtypes.bfloat16(2)):
        step.weight = weight
        assert step.weight == weight
    assert step.commit()


def test_a_weight_that_is_set_too_late_is_refused(step):
    step.submit("x", 1.0)
    with pytest.raises(instep.UsageError, match="before the first"):
        step.weight = 2
    assert step.commit()
    with pytest.raises(instep.UsageError, match="over"):
        step.weight = 2


def test_a_mean_of_integers_needs_a_whole_weight(step):
    buffer = step.buffer("early", 1, "int32", "sample_mean")
    step.weight = 0.5
    for submit in (buffer.submit, lambda: step.submit("late", 1, "sample_mean")):
        with pytest.raises(instep.UsageError, match="whole"):
            submit()


def test_gathering_leaves_the_weight_open(step):
    step.all_gather("early", np.ones(2)).wait()
    step.weight = 0
    assert step.submit("x", np.ones(2), "sample_mean").wait().tolist() == [0, 0]
    assert step.commit()
