"""A job with `instep.torch.AdamW` goes on from its log on other devices and processors, and may mix them."""

import os
import signal

import pytest
import torch
from torch import nn

import instep.torch
from harness import local_rank, log
from in_process import run_here
from instep.torch._adamw import kernels
from instep.torch._adamw.norm import clip_exactly
from test_adamw import bits, noise

STEPS, SPOILT = 12, 7


def build(device, dtype):
    shapes = {"matrix": (300, 40), "row": (1, 9), "number": ()}
    values = {name: noise(torch.Size(it).numel(), 0, least=-2, most=0).view(it) for name, it in shapes.items()}
    model = nn.ParameterDict({name: it.to(getattr(torch, dtype)) for name, it in values.items()}).to(device)
    optimizer = instep.torch.AdamW(model.parameters(), 0.01, fused=device != "cpu")
    return model, optimizer, torch.optim.lr_scheduler.LinearLR(optimizer)


def backward(model, number):
    """Its gradients are the same on every device."""
    factors = [noise(it.numel(), number, it.dtype, -8, 0).view(it.shape).to(it.device) for it in model.parameters()]
    loss = sum((weight * factor).sum() for weight, factor in zip(model.parameters(), factors, strict=True))
    (loss * (float("nan") if number == SPOILT else 1)).backward()


def train(devices, dtype, killed_in=None):
    if (device := devices[local_rank()]) == "fake":
        import fake_accelerator  # noqa: F401

    model, optimizer, scheduler = build(device, dtype)
    with instep.torch.join(model, optimizer, scheduler=scheduler, batch=1, clip_grad_norm=0.1, on_apply=id) as job:
        for step in job.steps(STEPS):
            backward(model, step.number)
            step.advance()
            if step.number == killed_in:
                job.flush()
                log("killed")
                os.kill(os.getpid(), signal.SIGSTOP)
    plain, optimizer, scheduler = build("cpu", dtype)
    for number in range(1, STEPS + 1):
        backward(plain, number)
        if number != SPOILT:
            clip_exactly([it.grad for it in plain.parameters()], 0.1)
            optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
    log("result", is_exact=list(map(bits, model.parameters())) == list(map(bits, plain.parameters())))


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_a_job_that_is_killed_goes_on_from_its_log_on_each_other_kind_of_machine(cluster, dtype):
    options = {"dir": cluster.dir / "job", "patience": 120}
    other_kernels = {"ATEN_CPU_CAPABILITY": "default", "MKL_CBWR": "COMPATIBLE"}
    for number, (device, env) in enumerate([("fake", {}), ("cpu", {}), ("cpu", other_kernels)], 1):
        host = cluster.host(
            train, 1, {"devices": [device], "dtype": dtype, "killed_in": 3 * number}, env=env, **options
        )
        cluster.wait_events("killed", number, timeout=240)
        host.kill()
    assert cluster.host(train, 1, {"devices": ["fake"], "dtype": dtype}, **options).wait(240) == 0
    assert [each.is_exact for each in cluster.events("result")] == [True]
    assert not any("anew" in host.output() for host in cluster.hosts)


def test_a_device_and_a_cpu_are_members_of_one_job(cluster):
    host = cluster.host(train, 2, {"devices": ["fake", "cpu"], "dtype": "float32"}, min_workers=2, patience=120)
    assert host.wait(240) == 0 and "anew" not in host.output()
    assert [each.is_exact for each in cluster.events("result")] == [True, True]


def fit(kind, until, **options):
    torch.manual_seed(0)
    model, scaler = nn.Linear(4, 4), options.get("scaler")
    with instep.torch.join(model, kind(model.parameters(), 0.1), batch=1, clip_grad_norm=0.5, **options) as job:
        for step in job.steps(until):
            loss = model(torch.arange(4.0) + step.number).square().mean()
            (scaler.scale(loss) if scaler else loss).backward()
            step.advance()
    return model.weight.detach(), job.grad_norm


@pytest.mark.parametrize("feature", ["none", "scaler", "DiLoCo"])
def test_it_trains_a_job_like_the_stock_one(feature):
    def options():
        diloco = {"local_steps": 2, "outer_optimizer": lambda parameters: torch.optim.SGD(parameters, 0.7)}
        return {"none": {}, "scaler": {"scaler": torch.GradScaler("cpu")}, "DiLoCo": diloco}[feature]

    ours, stock = (fit(kind, 8, **options()) for kind in (instep.torch.AdamW, torch.optim.AdamW))
    torch.testing.assert_close(ours, stock, rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize("order", [1, -1])
def test_a_job_keeps_its_kind_of_adamw(cluster, order):
    first, second = [instep.torch.AdamW, torch.optim.AdamW][::order]
    run_here(cluster, lambda: fit(first, 2))
    with pytest.raises(instep.StateMismatch, match=r"instep\.torch\.AdamW"):
        run_here(cluster, lambda: fit(second, 4))


def test_a_device_that_rounds_otherwise_is_refused_before_it_replays(cluster, monkeypatch):
    run_here(cluster, lambda: fit(instep.torch.AdamW, 2))
    stock = kernels.step
    monkeypatch.setattr(kernels, "step", lambda rows, numbers: stock(rows, numbers._replace(beta1=0.9000001)))
    with pytest.raises(instep.StateMismatch, match="would round differently"):
        run_here(cluster, lambda: fit(instep.torch.AdamW, 4))
