"""What crosses to and from the simulated accelerator, when, on which stream, and how much of its memory that takes."""

import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
import warnings
from pathlib import Path

import pytest
import torch
import xxhash
from torch import nn

import instep.torch
from harness import log
from instep.torch._devices import device_state, snapshot_copy, transfers

SHAPES = (1024, 1024), (3, 400_000), (1024, 1024), (5,), (0,), ()
GRADIENT_BYTES = 4 * sum(torch.Size(shape).numel() for shape in SHAPES)


class Run:
    """A model of few and large tensors, one of them transposed. Each gradient must be the job's result."""

    def __init__(self):
        import fake_accelerator

        torch.set_num_threads(1)
        transfers._BUCKET_BYTES, transfers._MOST_CLONED_BYTES = 256 << 10, 2 << 20
        self.fake = fake_accelerator
        self.model = nn.ParameterList(torch.ones(shape).to("fake") for shape in SHAPES)
        self.model[2].data = self.model[2].data.t()
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=0.25, momentum=0.5)

    @contextlib.contextmanager
    def join(self, **options):
        options = {"on_apply": self.check_gradients, "local": [self.fake]} | options
        with instep.torch.join(self.model, self.optimizer, batch=1, **options) as job:
            self.uploader = job._training.results.uploader
            yield job
        assert not self.fake.faults, self.fake.faults[0]
        assert not self.fake.pinned

    def check_gradients(self, update):
        assert not self.fake.is_reading_the_host()
        counts = self.fake.counts.copy()
        for name, parameter in self.model.named_parameters():
            result = update[f"torch/grad/{name}"]
            assert not any(start <= result.ctypes.data < end for start, end in self.fake.pinned.items())
            torch.testing.assert_close(parameter.grad.cpu(), torch.tensor(result), rtol=0, atol=0, equal_nan=True)
        self.fake.counts.subtract(self.fake.counts - counts)

    def backward(self, factor):
        sum((each * each).sum() * (factor / 64) for each in self.model).backward()
        # A plan gives no round of their own to tensors that are ready only as the step ends.
        time.sleep(0.03)

    def wait_for_a_preview(self, step):
        """The small tensors are in the last round, which can't finish before `advance`."""
        while not self.uploader._previews:
            time.sleep(0.01)
            step._step._job.poll_previews(step._step._ticket)

    def values(self):
        return [each.detach().cpu() for each in self.model]

    def is_like_a_plain_loop(self, steps):
        plain = Run()
        for number in steps:
            plain.backward(number % 3)
            plain.optimizer.step()
            plain.optimizer.zero_grad()
        return all(map(torch.equal, self.values(), plain.values()))


def count_traffic():
    run = Run()
    device_state.hash_blocks = lambda numbers, pieces: hash_where_it_lies(run.fake, numbers, pieces)
    counts = run.fake.counts
    with run.join(on_apply=None) as job:
        for step in job.steps():
            counts.clear()
            run.backward(1)
            if step.number > 2:
                run.wait_for_a_preview(step)
            step.advance()
            # The agent lets the results' memory be pinned a moment after it has first used it.
            if step.number > 2 and counts["not pinned"] < GRADIENT_BYTES / 10:
                log("counted", counts=counts)
                break


def hash_where_it_lies(fake, numbers, pieces):
    """As the kernel on CUDA, it moves no bytes."""
    counts = fake.counts.copy()
    data = b"".join(chunk.tobytes() for chunk in device_state.read(pieces))
    fake.counts.subtract(fake.counts - counts - type(counts)(waits=1))
    blocks = (data[start : start + (256 << 10)] for start in range(0, len(data), 256 << 10))
    return sum(map(xxhash.xxh3_64_intdigest, blocks, numbers.tolist())) % (1 << 64)


def test_each_gradient_crosses_once_each_way_through_pinned_memory_and_beside_the_computation(cluster):
    assert cluster.host(count_traffic, 1, patience=120).wait(280) == 0
    [counts] = [each.counts for each in cluster.events("counted")]
    assert 1 <= counts["to host"] / GRADIENT_BYTES < 1.1
    assert 1 <= counts["to device"] / GRADIENT_BYTES < 1.01
    assert counts["in the background"] > 1.3 * GRADIENT_BYTES
    assert counts["waits"] <= 20


def train_with_no_memory_to_spare():
    run = Run()
    memory, runtime = run.fake.memory, torch.fake.cudart()
    memory["capacity"], runtime.error = 0, 801
    with warnings.catch_warnings(record=True) as caught, run.join() as job:
        for step in job.steps(5):
            before = memory["allocated"]
            run.backward(step.number % 3)
            log("held", bytes=memory["allocated"] - before - GRADIENT_BYTES)
            step.advance()
    log("result", is_exact=run.is_like_a_plain_loop(range(1, 6)), warnings=[str(each.message) for each in caught])


def test_a_full_device_that_refuses_to_pin_holds_only_a_few_clones_and_trains_alike(cluster):
    assert cluster.host(train_with_no_memory_to_spare, 1, patience=120).wait(280) == 0
    assert 1 << 20 < max(each.bytes for each in cluster.events("held")) < (2 << 20) + 1000
    [result] = cluster.events("result")
    assert result.is_exact
    assert any("can't register shared memory" in each for each in result.warnings)


def abort_after_previews():
    run, aborted = Run(), set()
    with run.join() as job:
        for step in job.steps(8):
            if step.number > 2 and step.number not in aborted:
                run.backward(7)
                run.wait_for_a_preview(step)
                step.abort()
                aborted.add(step.number)
                continue
            assert not run.uploader._previews
            run.backward(float("nan") if step.number == 5 else step.number % 3)
            step.advance()
            assert job.skipped == (step.number == 5)
    log("result", is_exact=run.is_like_a_plain_loop([1, 2, 3, 4, 6, 7, 8]))


def test_uploads_of_an_aborted_attempt_are_dropped_and_a_nan_is_found_on_the_device(cluster):
    assert cluster.host(abort_after_previews, 1, patience=120).wait(280) == 0
    assert [each.is_exact for each in cluster.events("result")] == [True]


def lose_a_member_after_previews():
    run, slot, steps_of_two = Run(), int(os.environ["LOCAL_RANK"]), 0
    with run.join() as job:
        for step in job.steps():
            run.backward(1 + slot)
            if steps_of_two < 3:
                receipt = step.commit()
                steps_of_two += receipt is not None and len(receipt.members) == 2
                continue
            run.wait_for_a_preview(step)
            log("previewed", pid=os.getpid(), slot=slot)
            if slot == 1:
                signal.pause()
            receipt = step.commit()
            log("carried", members=receipt and len(receipt.members))
            break


def test_previews_do_not_tie_a_step_and_do_not_outlive_a_lost_member(cluster):
    cluster.host(lose_a_member_after_previews, 2, patience=120)
    cluster.wait_events("previewed", 2, timeout=240)
    os.kill(next(each.pid for each in cluster.events("previewed") if each.slot == 1), signal.SIGKILL)
    assert [each.members for each in cluster.wait_events("carried", 1, timeout=240)] == [1]


def train_while_a_snapshot_drains():
    run, may_read, copies = Run(), threading.Event(), []
    read = snapshot_copy.SnapshotCopy.read

    def held_read(copy, start, end):
        if copy.is_frozen:
            copies.append(start)
            may_read.wait()
        return read(copy, start, end)

    snapshot_copy.SnapshotCopy.read = held_read
    with run.join(on_apply=None) as job:
        steps_since = itertools.count()
        for step in job.steps():
            run.backward(step.number % 3)
            step.advance()
            if copies and next(steps_since) == 3:
                may_read.set()
                job.flush()
                assert not run.fake.faults, run.fake.faults[0]
                log("drained", step=step.number)
                signal.pause()


def resume(until):
    run = Run()
    with run.join() as job:
        log("loaded", step=job.applied)
        for step in job.steps(until):
            run.backward(step.number % 3)
            step.advance()
    log("result", is_exact=run.is_like_a_plain_loop(range(1, until + 1)))


def test_steps_go_on_while_a_snapshot_is_drained_and_the_job_resumes_from_it(cluster):
    cluster.coordinator(patience=120, store=f"file://{cluster.dir}/store")
    first = cluster.host(train_while_a_snapshot_drains, 1)
    [drained] = cluster.wait_events("drained", 1, timeout=240)
    cluster.wait_status(lambda status: status["snapshot"], "the snapshot", timeout=120)
    first.kill()
    assert cluster.host(resume, 1, {"until": drained.step + 1}).wait(240) == 0
    assert 0 < cluster.events("loaded")[0].step <= drained.step - 3
    assert [each.is_exact for each in cluster.events("result")] == [True]


def test_the_hash_kernel_gives_the_cpus_value_in_tritons_interpreter():
    pytest.importorskip("triton")
    program = Path(__file__).with_name("gpu") / "hash_kernel.py"
    subprocess.run([sys.executable, program, "cpu", "3", "3"], env=os.environ | {"TRITON_INTERPRET": "1"}, check=True)


def test_a_gpu_whose_kernel_cannot_be_built_is_hashed_without_it(monkeypatch):
    monkeypatch.setitem(sys.modules, "triton", None)
    with pytest.warns(UserWarning, match="Triton can't build its kernel"):
        assert device_state._kernel_for.__wrapped__(torch.device("cuda")) is None
