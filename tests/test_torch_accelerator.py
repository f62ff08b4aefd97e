"""A model on an accelerator, which `fake_accelerator.py` stands in for."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn

import instep.torch
from harness import log
from instep.torch._devices import device_state, transfers

STEPS = 22


def build(layers):
    import fake_accelerator

    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = nn.Sequential(*(it for _ in range(layers) for it in (nn.Linear(256, 256), nn.BatchNorm1d(256))))
    model.to("fake")
    return model, torch.optim.AdamW(model.parameters()), fake_accelerator.counts


def backward(model, number):
    torch.manual_seed(number)
    model(torch.randn(4, 256).to("fake")).sin().mean().backward()


def values(model):
    return [each.cpu().tolist() for each in model.state_dict().values()]


def train(layers=2, killed_in=None, on_device=(1,)):
    """The workers that are named in `on_device` hash even this small state there, in several groups of chunks."""
    if int(os.environ["LOCAL_RANK"]) in on_device:
        device_state.MOST_FETCHED_BYTES = 0
        if layers == 2:
            device_state._CHUNK_BYTES, device_state._CHUNKS_AT_ONCE = 512 << 10, 2
    model, optimizer, counts = build(layers)
    with instep.torch.join(model, optimizer, batch=1, clip_grad_norm=0.1) as job:
        for step in job.steps(STEPS):
            log("counted", step=step.number - 1, counts=counts, gradients=sum(it.nbytes for it in model.parameters()))
            counts.clear()
            backward(model, step.number)
            step.advance()
            if step.number == killed_in:
                job.flush()
                log("killed")
                os.kill(os.getpid(), signal.SIGSTOP)
    plain, optimizer, _ = build(layers)
    for number in range(1, STEPS + 1):
        backward(plain, number)
        nn.utils.clip_grad_norm_(plain.parameters(), 0.1)
        optimizer.step()
        optimizer.zero_grad()
    log("result", is_exact=values(model) == values(plain))


def test_it_ends_like_a_plain_loop_through_a_kill_and_a_resume(cluster):
    first = cluster.host(train, 2, {"killed_in": 7}, min_workers=2, patience=120)
    cluster.wait_events("killed", 2, timeout=240)
    first.kill()
    assert cluster.host(train, 2, {}, min_workers=2, patience=120, dir=cluster.dir / "host-0").wait(240) == 0
    assert [each.is_exact for each in cluster.events("result")] == [True, True]
    assert not any("anew" in host.output() for host in cluster.hosts)


def test_a_step_moves_little_more_than_the_gradients_each_way_and_waits_for_no_single_tensor(cluster):
    assert cluster.host(train, 1, {"layers": 24, "on_device": [0]}, patience=120).wait(280) == 0
    # Some steps also save a snapshot, or search for averages.
    steps = cluster.events("counted")[1:]
    moved = min((each.counts["to host"] + each.counts["to device"]) / each.gradients for each in steps)
    assert 2 < moved < 2.3
    # The model has 96 parameters and 72 buffers.
    assert min(each.counts["waits"] for each in steps) < 48


def make_mistakes():
    mistakes = {
        "was changed after backward": lambda model, _: model[0].weight.grad.data.neg_(),
        "0.weight was changed outside": lambda model, _: model[0].weight.data.mul_(2),
        # Only the state's hash can show this one.
        "changed": lambda model, optimizer: optimizer.state[model[0].weight]["exp_avg"].data[3, 5].add_(1),
    }
    device_state.MOST_FETCHED_BYTES = 0
    for message, mistake in mistakes.items():
        model, optimizer, _ = build(2)
        with pytest.raises(instep.UsageError, match=message), instep.torch.join(model, optimizer, batch=1) as job:
            for step in job.steps(4):
                backward(model, step.number)
                if step.number == 3:
                    mistake(model, optimizer)
                step.advance()


def test_hidden_writes_to_a_gradient_a_weight_and_one_element_of_a_moment_are_refused():
    program = "import test_torch_accelerator as tests; tests.make_mistakes()"
    subprocess.run([sys.executable, "-c", program], cwd=os.path.dirname(__file__), check=True)


def train_on_two_threads():
    """Each half of the model has a backward pass on a thread of its own, as it would have on two accelerators."""

    def entry_after_a_pause(*fields, make=transfers._Copy):
        time.sleep(0.002)
        return make(*fields)

    def backward_of(half, number):
        with torch.autograd.set_multithreading_enabled(False):
            half(torch.arange(1024.0).add(number).sin().view(4, 256).to("fake")).sin().mean().backward()

    def backward_of_both(model, number):
        with ThreadPoolExecutor(2) as threads:
            list(threads.map(backward_of, (model[:6], model[6:]), [number] * 2))

    transfers._Copy, transfers._BUCKET_BYTES = entry_after_a_pause, 2048
    model, optimizer, _ = build(6)
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(4):
            backward_of_both(model, step.number)
            step.advance()
    plain, optimizer, _ = build(6)
    for number in range(1, 5):
        backward_of_both(plain, number)
        optimizer.step()
        optimizer.zero_grad()
    log("result", is_exact=values(model) == values(plain))


def test_hooks_on_two_threads_send_every_gradient_as_it_is(cluster):
    assert cluster.host(train_on_two_threads, 1, patience=120, restarts=0).wait(280) == 0
    assert [each.is_exact for each in cluster.events("result")] == [True]
