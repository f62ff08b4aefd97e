"""The PyTorch programs of `released_jobs.py`, which says how they may change."""

import time
from collections.abc import Callable

import torch

import instep.torch
from harness import log
from released_jobs import BATCH, WORKERS, digest, shares, train

NORMS: list[float] = []


class Warmup:
    def __init__(self):
        self.steps = 0
        self.gain = torch.ones(())


class HandWritten(torch.optim.Optimizer):
    """Keeps state in an attribute, a helper and a global list. The released version found all three by itself."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.05})
        self.decay = 1.0
        self.warmup = Warmup()

    @torch.no_grad()
    def step(self):
        [group] = self.param_groups
        NORMS.append(max(float(each.grad.abs().max()) for each in group["params"]))
        self.decay *= 0.99
        self.warmup.steps += 1
        self.warmup.gain.mul_(1.01)
        rate = group["lr"] * self.decay * min(1, self.warmup.steps / 30) / max(NORMS[-6:])
        for each in group["params"]:
            momentum = self.state[each].setdefault("momentum", torch.zeros_like(each))
            each.sub_(momentum.mul_(0.5).add_(each.grad) * self.warmup.gain * rate)


class Timed(torch.optim.Optimizer):
    """Wraps another, and keeps times. The released version hashed a formula or a blank in place of each."""

    def __init__(self, inner):
        self.inner, self.param_groups, self.durations = inner, inner.param_groups, []

    def zero_grad(self):
        self.inner.zero_grad()

    def step(self):
        began = time.perf_counter()
        self.inner.step()
        self.durations.append(time.perf_counter() - began)
        self.next_report, self.stamp = time.time() + 60, int(time.time())


def wrapped_and_timed(model, upgraded: bool):
    optimizer = Timed(torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.5))
    return optimizer, {"local": ["durations", "next_report", "stamp"]} if upgraded else {}


def stock(model, upgraded: bool):
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    average = torch.optim.swa_utils.AveragedModel(model)
    return optimizer, {
        "scheduler": torch.optim.lr_scheduler.StepLR(optimizer, 5, 0.5),
        "extra_state": {"average": average},
        "on_apply": lambda _: average.update_parameters(model),
    }


def hand_written(model, upgraded: bool):
    NORMS.clear()
    optimizer = HandWritten(model.parameters())
    if upgraded:
        return optimizer, {"extra_state": {"warmup": optimizer.warmup, "norms": NORMS}}
    return optimizer, {}


def run(set_up: Callable, until: int, hang: bool, upgraded: bool) -> None:
    def build():
        torch.manual_seed(0)
        layers = torch.nn.Linear(4, 4), torch.nn.ReLU(), torch.nn.Linear(4, 4), torch.nn.Linear(4, 1)
        model = torch.nn.Sequential(*layers)
        model[2].weight = model[0].weight
        return model, *set_up(model, upgraded)

    def loss(samples):
        inputs = torch.tensor([[sample * (column + 3) % 17 / 17 for column in range(4)] for sample in samples])
        return (model(inputs) - inputs.sum(1, keepdim=True)).square().mean()

    def summary():
        modules = [model, options.get("extra_state", {}).get("average", model)]
        return digest(*(tensor for module in modules for tensor in module.state_dict().values()), NORMS)

    model, optimizer, options = build()
    job = instep.torch.join(model, optimizer, global_batch=BATCH, **options)
    train(job, lambda step: loss(step.samples).backward(), until, hang)
    state = summary()

    model, optimizer, options = build()
    for step in shares(until):
        optimizer.zero_grad()
        for samples in step:
            (loss(samples) / WORKERS).backward()
        optimizer.step()
        if "scheduler" in options:
            options["scheduler"].step()
            options["on_apply"](None)
    log("result", state=state, plain=summary())
