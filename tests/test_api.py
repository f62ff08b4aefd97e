"""The Python API in a job of one worker, which `join` starts by itself: what goes in, what comes out, and misuse."""

import multiprocessing
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest

import instep
from harness.cluster import ROOT

ONES = np.ones(3, np.float32)


@pytest.fixture
def job():
    with instep.join({"w": np.zeros(3)}, lambda update: None, batch=2) as joined:
        yield joined


def one_step(state, apply, **tensors):
    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=1):
            step.submit_group(tensors)
            step.commit()


def test_steps_are_applied_in_order_and_receipts_follow_the_cursor():
    state, seen, resizes = {"w": np.zeros(3, np.float32)}, [], []

    def apply(update):
        state["w"] += update["w"]
        seen.append((update.step, update.replayed, job.applied, job.worker))

    with instep.join(state, apply, batch=2, on_resize=resizes.append, local=[seen]) as job:
        for step in job.steps(until=3):
            first = 2 * step.number - 2
            assert (job.applied, step.samples) == (step.number - 1, [first, first + 1])
            assert job.upcoming(2) == [[first + 2, first + 3], [first + 4, first + 5]]
            step.submit("w", ONES * step.number)
            receipt = step.commit()
            assert (receipt.step, receipt.rank, receipt.members) == (step.number, 0, [job.worker])
            assert (receipt.samples, receipt.cursor) == (step.samples, instep.Cursor(first + 2, []))
    assert state["w"].tolist() == [6, 6, 6]
    assert seen == [(number, False, number - 1, job.worker) for number in (1, 2, 3)]
    assert [receipt.step for receipt in resizes] == [1]
    assert job.applied == 3


def test_a_job_ends_when_its_samples_are_consumed():
    with instep.join({}, lambda update: None, global_batch=4, samples=10) as job:
        assert [step.commit().samples for step in job.steps()] == [[0, 1, 2, 3], [4, 5, 6, 7], [8, 9]]


@pytest.mark.parametrize(
    "tensor",
    [
        np.arange(12.0).reshape(3, 4).T,
        np.arange(12, dtype=np.int32)[::-3],
        np.broadcast_to(np.float16(2), (2, 3)),
        np.array([1.5, -2], ml_dtypes.bfloat16),
        np.array([1, 2], ">i8"),
        np.array(7, np.int64),
        np.zeros((0, 5), np.float32),
        np.float32(1.5),
        2.5,
        3,
    ],
    ids=repr,
)
def test_wait_returns_the_kind_that_was_submitted(job, tensor):
    result = next(job.steps()).submit("t", tensor).wait()
    assert type(result) is type(tensor)
    assert np.asarray(result).dtype.name == np.asarray(tensor).dtype.name
    assert np.array_equal(result, tensor)


class Foreign:
    """A tensor of some library that offers nothing but DLPack."""

    def __init__(self, tensor):
        self._tensor = tensor

    def __dlpack__(self, **options):
        return self._tensor.__dlpack__(**options)

    def __dlpack_device__(self):
        return self._tensor.__dlpack_device__()


@pytest.mark.parametrize("dtype", ["float16", "bfloat16", "float32", "float64", "int32", "int64"])
def test_torch_and_dlpack_tensors(job, dtype):
    import torch

    tensor = torch.arange(6).reshape(2, 3).to(getattr(torch, dtype)).T
    step = next(job.steps())
    foreign = step.submit("foreign", Foreign(tensor)).wait()
    assert (foreign.dtype.name, foreign.tolist()) == (dtype, tensor.tolist())
    result = step.submit("torch", tensor.requires_grad_(tensor.is_floating_point())).wait()
    assert result.dtype == tensor.dtype and torch.equal(result, tensor)


def test_submit_and_wait_both_copy(job):
    tensor = ONES.copy()
    handle = next(job.steps()).submit("t", tensor)
    tensor[:] = 5
    handle.wait()[:] = 6
    assert handle.wait().tolist() == [1, 1, 1]


def test_a_buffer_is_filled_in_place_and_submitted_once(job):
    step = next(job.steps())
    buffer = step.buffer("t", (2, 3), "bfloat16", "sum")
    buffer.array[:] = 4
    with pytest.raises(instep.UsageError, match="never submitted"):
        step.commit()
    assert buffer.submit().wait().tolist() == [[4] * 3] * 2
    assert not buffer.array.flags.writeable
    with pytest.raises(instep.UsageError, match="already"):
        buffer.submit()
    assert step.commit()


def test_an_update_is_a_sorted_read_only_mapping_that_expires():
    kept = {}

    def apply(update):
        assert (list(update), len(update), "a" in update, update.get(3)) == (["a", "b"], 2, True, None)
        assert update["b"].dtype == ml_dtypes.bfloat16
        with pytest.raises(ValueError, match="WRITEABLE"):
            update["a"].flags.writeable = True
        kept[update.step] = update

    one_step({}, apply, b=ONES.astype(ml_dtypes.bfloat16), a=ONES)
    with pytest.raises(instep.UsageError, match="only during"):
        kept[1]["a"]


def test_a_result_that_apply_keeps_becomes_a_copy():
    kept = []
    with instep.join({}, lambda update: kept.append(update["t"]), batch=1, local=[kept]) as job:
        for step in job.steps(until=20):
            step.submit("t", ONES * step.number)
            step.commit()
    assert [array[0] for array in kept] == list(range(1, 21))


def test_a_slice_of_a_result_in_the_state_is_an_error():
    state = {}
    with pytest.raises(instep.UsageError, match="store a copy"):
        one_step(state, lambda update: state.update(tail=update["t"][1:]), t=ONES)


def test_an_error_in_apply_comes_out_unchanged():
    error = ZeroDivisionError("mine")

    def apply(update):
        raise error

    with pytest.raises(ZeroDivisionError) as caught:
        one_step({}, apply, t=ONES)
    assert caught.value is error


def test_calling_the_job_from_apply_is_an_error_and_not_a_deadlock():
    with instep.join({}, lambda update: job.upcoming(1), batch=1) as job:
        with pytest.raises(instep.UsageError, match="inside `apply`"):
            next(job.steps()).commit()


def test_a_step_and_its_handles_are_over_after_commit(job):
    steps = job.steps()
    old = next(steps)
    handle = old.submit("t", ONES)
    old.commit()
    for _ in range(2):
        for call in (lambda: old.submit("u", ONES), handle.wait, old.commit, lambda: old.membership):
            with pytest.raises(instep.UsageError, match="over"):
                call()
        assert next(job.steps()).commit()
    job.close()
    with pytest.raises(instep.UsageError, match="left"):
        next(job.steps())


def test_bad_arguments_are_clear_errors_that_leave_the_step_usable(job):
    step = next(job.steps())
    for tensor in (np.zeros(2, np.uint8), np.zeros(2, complex), np.array([None]), True, 2**70, "text", [1.0], None):
        with pytest.raises(instep.UnsupportedType, match='"t"'):
            step.submit("t", tensor)
    for call in (
        lambda: step.submit("t", ONES, "median"),
        lambda: step.submit("t", ONES, None),
        lambda: step.submit(3, ONES),
        lambda: step.submit("\ud800", ONES),
        lambda: step.submit_group([ONES]),
        lambda: step.broadcast("t", ONES, root=1),
        lambda: step.buffer("t", (-1,)),
        lambda: step.buffer("t", 3, "no such type"),
        lambda: job.steps(until=-1),
        lambda: job.upcoming(1.5),
    ):
        with pytest.raises(instep.UsageError):
            call()
    with pytest.raises(instep.Error):
        step.buffer("t", (2**40, 2**40))
    assert step.commit()


@pytest.mark.parametrize(
    "arguments",
    [
        {"batch": None},
        {"global_batch": 1},
        {"batch": 0},
        {"samples": -1},
        {"timeout": float("nan")},
        {"on_resize": 3},
        {"apply": None},
        {"state": [ONES]},
        {"state": {"f": print}},
        {"state": {"a": np.array([None])}},
        {"state": {print: 1}},
    ],
    ids=lambda arguments: ",".join(arguments),
)
def test_bad_arguments_to_join(arguments):
    with pytest.raises(instep.UsageError):
        instep.join(**{"state": {}, "apply": print, "batch": 1} | arguments)


def test_a_name_that_updates_would_leave_out_is_an_error(job):
    step = next(job.steps())
    for call in (step.submit, step.broadcast, step.all_gather, lambda name, _: step.buffer(name, 3)):
        for tensor in (ONES, 1.0):
            with pytest.raises(instep.UsageError, match='"instep::w" can\'t be submitted'):
                call("instep::w", tensor)
    step.barrier()
    assert step.all_gather("instep:w", ONES).wait().tolist() == [1, 1, 1]
    assert step.commit()


def test_a_job_gives_back_its_address_space_but_for_what_it_lent():
    def held():
        with open("/proc/self/maps") as maps, open("/proc/self/statm") as pages:
            return maps.read().count("memfd:instep"), int(pages.read().split()[0]) * os.sysconf("SC_PAGESIZE")

    mappings, size = held()
    stale = []
    for _ in range(3):
        with instep.join({}, lambda update: stale.append(update["w"][1:]), batch=1, local=[stale]) as job:
            for step in job.steps(until=1):
                buffer = step.buffer("w", 5000)
                buffer.array[:] = 1
                stale.append(buffer.array[1:])
                buffer.submit()
                step.commit()
    # The thread that beats may be the last to let go.
    deadline = time.monotonic() + 10
    while held()[0] > mappings and time.monotonic() < deadline:
        time.sleep(0.01)
    assert held()[0] <= mappings and held()[1] - size < 16 << 30
    stale[0][:] = 2
    assert [array.sum() for array in stale] == [2 * 4999, 0, 0, 0, 0, 0]


def test_threads_submit_at_once():
    sums = []
    with instep.join({}, lambda update: sums.append(sum(t[-1] for t in update.values())), batch=1, local=[sums]) as job:
        for step in job.steps(until=3):
            with ThreadPoolExecutor(8) as pool:
                # Every tenth is large enough for its copy to run without the interpreter lock.
                tensors = [np.full(1 if index % 10 else 200_000, index) for index in range(200)]
                list(pool.map(step.submit, map(str, range(200)), tensors))
            step.commit()
    assert sums == [sum(range(200))] * 3


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_can_neither_use_nor_disturb_the_job(job):
    step = next(job.steps())

    def child():
        with pytest.raises(instep.UsageError, match="forked"):
            step.submit("t", ONES)
        job.close()

    fork = multiprocessing.get_context("fork")
    user, sleeper = fork.Process(target=child), fork.Process(target=time.sleep, args=(60,))
    user.start()
    sleeper.start()
    user.join()
    sleeper.terminate()
    sleeper.join(10)
    assert (user.exitcode, sleeper.exitcode) == (0, -15)
    step.submit("t", ONES)
    assert step.commit() and next(job.steps()).commit()


def test_the_numpy_example_learns_without_importing_torch():
    script = "import runpy, sys; runpy.run_path(sys.argv[1]); assert 'torch' not in sys.modules"
    command = [sys.executable, "-c", script, ROOT / "examples/numpy/train.py"]
    output = subprocess.check_output(command, text=True, env=os.environ | {"PATH": os.defpath})
    assert output.splitlines()[-1] == "step 300, 1 workers: w = [ 2.  -1.   0.5]"
