"""A model on an accelerator, which `fake_accelerator.py` stands in for."""

import os
import signal

import torch
from torch import nn

import instep.torch
from harness import log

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


def train(layers=2, killed_in=None):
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
