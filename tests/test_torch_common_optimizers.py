"""Optimizers as projects commonly copy them, on a model with buffers, compared bit for bit with a plain loop."""

import copy
import logging
import math
from collections import defaultdict

import pytest
import torch
from torch import nn
from torch.optim import Optimizer

import instep.torch
from harness import await_flag, local_rank, log

logger = logging.getLogger(__name__)
COEFFICIENTS = [(8.28, -23.59, 17.30), (4.10, -2.94, 0.54), (3.4445, -4.7750, 2.0315)]
COEFFICIENTS = [(a / 1.01, b / 1.01**3, c / 1.01**5) for a, b, c in COEFFICIENTS]
_EYES, _EQUATIONS = {}, {}


def with_gradients(optimizer):
    for group in optimizer.param_groups:
        for p in group["params"]:
            if p.grad is not None:
                yield group, p, optimizer.state[p]


def newton_schulz(gradient, coefficients=COEFFICIENTS):
    x = gradient.bfloat16()
    x = x / (x.norm() + 1e-7)
    for a, b, c in coefficients:
        gram = x @ x.mT
        x = a * x + (b * gram + c * gram @ gram) @ x
    return x


class Muon(Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 0.02, "momentum": 0.95})
        for p in self.param_groups[0]["params"]:
            self.state[p]["use_muon"] = p.ndim >= 2
        self.param_groups[0]["update_buffer"] = buffer = torch.zeros(2, 64)
        self.param_groups[0]["update_buffer_views"] = list(buffer)

    @torch.no_grad()
    def step(self, closure=None):
        for group, p, state in with_gradients(self):
            if "momentum_buffer" not in state:
                state["momentum_buffer"] = torch.zeros_like(p)
            state["momentum_buffer"].lerp_(p.grad, 1 - group["momentum"])
            update = p.grad.lerp_(state["momentum_buffer"], group["momentum"])
            if state["use_muon"]:
                update = newton_schulz(update.view(len(update), -1))
            group["update_buffer"][0, : p.numel()].copy_(update.flatten())
            p.add_(group["update_buffer_views"][0][: p.numel()].view_as(p), alpha=-group["lr"])


class Soap(Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 3e-3, "betas": (0.95, 0.95), "frequency": 2})
        self._data_format = "channels_first"

    def project(self, grad, state, side):
        for matrix in state["Q"]:
            if len(matrix) > 0:
                grad = torch.tensordot(grad, matrix, dims=[[0], [side]])
            else:
                grad = grad.permute([*range(1, grad.dim()), 0])
        return grad

    def update_preconditioner(self, grad, state):
        for index, matrix in enumerate(state["GG"]):
            if len(matrix) > 0:
                others = [each for each in range(grad.dim()) if each != index]
                matrix.lerp_(torch.tensordot(grad, grad, dims=[others, others]), 0.05)
        if state["Q"] is None:
            state["Q"] = [torch.flip(torch.linalg.eigh(m)[1], [1]) if len(m) else [] for m in state["GG"]]
        elif state["step"] % 2 == 0:
            pairs = zip(state["GG"], state["Q"], strict=True)
            state["Q"] = [torch.linalg.qr(m @ q)[0] if len(m) else [] for m, q in pairs]

    @torch.no_grad()
    def step(self, closure=None):
        for group, p, state in with_gradients(self):
            if "Q" not in state:
                state.update(step=0, exp_avg=torch.zeros_like(p), exp_avg_sq=torch.zeros_like(p), Q=None)
                state["GG"] = [[]] if p.dim() == 1 else [torch.zeros(size, size) for size in p.shape]
                self.update_preconditioner(p.grad, state)
                continue
            projected = self.project(p.grad, state, 0)
            state["step"] += 1
            state["exp_avg"].lerp_(projected, 1 - group["betas"][0])
            state["exp_avg_sq"].lerp_(projected.square(), 1 - group["betas"][1])
            p.add_(self.project(state["exp_avg"] / (state["exp_avg_sq"].sqrt() + 1e-8), state, 1), alpha=-group["lr"])
            self.update_preconditioner(p.grad, state)


def eye(size, device):
    if (size, device) not in _EYES:
        _EYES[size, device] = torch.eye(size, device=device)
    return _EYES[size, device]


def equation(rank):
    if rank not in _EQUATIONS:
        _EQUATIONS[rank] = "ab,b...->a..."
    return _EQUATIONS[rank]


class Preconditioner:
    def __init__(self, p):
        self.shape = p.shape
        self.statistics = [1e-4 * torch.eye(len(p))]
        self.roots = [None]

    def add_statistics(self, grad):
        flat = grad.reshape(len(grad), -1)
        self.statistics[0].add_(flat @ flat.T)

    def compute(self):
        for index, matrix in enumerate(self.statistics):
            values, vectors = torch.linalg.eigh(matrix + 1e-4 * eye(len(matrix), matrix.device))
            self.roots[index] = vectors @ values.abs().pow(-0.25).diag() @ vectors.T


class Shampoo(Optimizer):
    """Like Google's, it keeps an object for each parameter in its state."""

    def __init__(self, params):
        super().__init__(params, {"lr": 0.01})

    @torch.no_grad()
    def step(self, closure=None):
        for group, p, state in with_gradients(self):
            if not state:
                state["step"], state["preconditioner"] = 0, Preconditioner(p)
            preconditioner = state["preconditioner"]
            preconditioner.add_statistics(p.grad)
            if state["step"] % 2 == 0:
                preconditioner.compute()
            state["step"] += 1
            p.add_(torch.einsum(equation(p.dim()), preconditioner.roots[0], p.grad), alpha=-group["lr"])


def lion_update(p, grad, exp_avg, lr, beta1, beta2):
    p.add_(exp_avg.clone().mul_(beta1).add(grad, alpha=1 - beta1).sign_(), alpha=-lr)
    exp_avg.mul_(beta2).add_(grad, alpha=1 - beta2)


class Lion(Optimizer):
    def __init__(self, params):
        self._init_lr = 1e-3
        super().__init__(params, {"lr": 1e-3, "betas": (0.9, 0.99)})
        self.update_fn = lion_update

    @torch.no_grad()
    def step(self, closure=None):
        for group, p, state in with_gradients(self):
            if len(state) == 0:
                state["exp_avg"] = torch.zeros_like(p)
            self.update_fn(p, p.grad, state["exp_avg"], group["lr"], *group["betas"])


class Sophia(Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 1e-3, "rho": 0.04})

    def __setstate__(self, state):
        super().__setstate__(state)
        for group in self.param_groups:
            group.setdefault("maximize", False)
        values = list(self.state.values())
        if values and not torch.is_tensor(values[0]["step"]):
            for each in values:
                each["step"] = torch.tensor(float(each["step"]))

    @torch.no_grad()
    def step(self, closure=None, bs=5120):
        for group, p, state in with_gradients(self):
            if len(state) == 0:
                state.update(step=torch.tensor(0.0), exp_avg=torch.zeros_like(p), hessian=torch.zeros_like(p))
            if state["step"] % 2 == 0:
                state["hessian"].mul_(0.99).addcmul_(p.grad, p.grad, value=0.01)
            state["step"] += 1
            state["exp_avg"].lerp_(p.grad, 0.035)
            ratio = (state["exp_avg"].abs() / (group["rho"] * bs * state["hessian"] + 1e-15)).clamp(None, 1)
            p.addcmul_(state["exp_avg"].sign(), ratio, value=-group["lr"])


class Prodigy(Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 1.0, "d": 1e-3, "d_numerator": 0.0, "k": 0, "growth_rate": math.inf})
        self.d0 = 1e-3

    def step(self, closure=None):
        group = self.param_groups[0]
        d, numerator, denominator = group["d"], group["d_numerator"] * 0.99, 0.0
        for _, p, state in with_gradients(self):
            if "step" not in state:
                state["step"], state["s"] = 0, torch.zeros_like(p.data.flatten()[::2]).detach()
                state["p0"] = p.flatten()[::2].detach().clone() if p.any() else torch.tensor(0, dtype=p.dtype)
            sliced = p.grad.data.flatten()[::2]
            numerator += d / self.d0 * d * torch.dot(sliced, state["p0"].data - p.data.flatten()[::2]).item()
            state["s"].mul_(0.99).add_(sliced, alpha=d / self.d0 * d)
            denominator += state["s"].abs().sum().item()
        group.update(d_hat=numerator / denominator, d_numerator=numerator, k=group["k"] + 1)
        group["d"] = min(max(d, group["d_hat"]), d * group["growth_rate"])
        logger.info("d is %s", group["d"])
        for _, p, _ in with_gradients(self):
            p.data.add_(p.grad.sign(), alpha=-group["d"])


class ScheduleFree(Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 0.01, "k": 0, "weight_sum": 0.0, "train_mode": True})

    @torch.no_grad()
    def step(self, closure=None):
        for group in self.param_groups:
            if not group["train_mode"]:
                raise RuntimeError("the optimizer is not in training mode")
            group["weight_sum"] += group["lr"] ** 2
            active = [p for p in group["params"] if p.grad is not None]
            for p in active:
                if "z" not in self.state[p]:
                    self.state[p]["z"] = torch.clone(p, memory_format=torch.preserve_format)
            y, grad, z = zip(*[(p, p.grad, self.state[p]["z"]) for p in active], strict=True)
            torch._foreach_lerp_(y, z, weight=group["lr"] ** 2 / group["weight_sum"])
            torch._foreach_add_(y, grad, alpha=-0.1 * group["lr"])
            torch._foreach_sub_(z, grad, alpha=group["lr"])
            group["k"] += 1


class Lamb(Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 1e-2})

    def step(self, closure=None):
        for group, p, state in with_gradients(self):
            if len(state) == 0:
                state["exp_avg"] = torch.zeros_like(p.data)
            update = state["exp_avg"].lerp_(p.grad.data, 0.1).sign()
            weight_norm, adam_norm = p.data.pow(2).sum().sqrt().clamp(0, 10), update.norm()
            trust_ratio = 1 if weight_norm == 0 or adam_norm == 0 else weight_norm / adam_norm
            state.update(weight_norm=weight_norm, adam_norm=adam_norm, trust_ratio=trust_ratio)
            p.data.add_(update, alpha=-group["lr"] * trust_ratio)


class RAdam(Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 1e-2, "buffer": [[None, None] for _ in range(10)]})

    def step(self, closure=None):
        for group, p, state in with_gradients(self):
            state["step"] = state.get("step", 0) + 1
            buffered = group["buffer"][int(state["step"] % 10)]
            if state["step"] != buffered[0]:
                buffered[:] = state["step"], 1 / (1 - 0.9 ** state["step"])
            p.data.add_(p.grad, alpha=-group["lr"] * buffered[1])


class Lookahead(Optimizer):
    def __init__(self, params):
        self.optimizer = torch.optim.Adam(params)
        self.param_groups = self.optimizer.param_groups
        self.state = defaultdict(dict)
        self.fast_state = self.optimizer.state
        for group in self.param_groups:
            group["counter"] = 0

    def step(self, closure=None):
        self.optimizer.step(closure)
        for group in self.param_groups:
            for fast in group["params"] if group["counter"] == 0 else ():
                slow = self.state[fast].setdefault("slow_param", fast.data.clone())
                slow += (fast.data - slow) * 0.5
                fast.data.copy_(slow)
            group["counter"] = (group["counter"] + 1) % 2


def adafactor(params):
    return pytest.importorskip("transformers.optimization").Adafactor(params)


OPTIMIZERS = Muon, Soap, Shampoo, Lion, Sophia, Prodigy, ScheduleFree, Lamb, RAdam, Lookahead, adafactor


class Program:
    """A model with each common kind of buffer, and an average of its weights and buffers."""

    def __init__(self, kinds):
        torch.manual_seed(0)
        observer = torch.ao.quantization.FakeQuantize()
        normalised = nn.utils.parametrizations.spectral_norm(nn.Linear(4, 4))
        trunk = nn.Sequential(nn.BatchNorm1d(4), normalised, nn.utils.spectral_norm(nn.Linear(4, 4)), observer)
        heads = [nn.Linear(4, 4) for _ in kinds]
        self.model = nn.Sequential(trunk, *heads)
        self.optimizers = [torch.optim.AdamW(trunk.parameters())]
        self.optimizers += [kind(head.parameters()) for kind, head in zip(kinds, heads, strict=True)]
        self.average = nn.Module()
        for index, value in enumerate(self.model.state_dict().values()):
            self.average.register_buffer(f"of{index}", value.float().nan_to_num(0, 0, 0).clone())
        self.optimizers[0].register_step_post_hook(self.update_average)

    def update_average(self, *_):
        for average, value in zip(self.average.buffers(), self.model.state_dict().values(), strict=True):
            average.lerp_(value.float(), 0.1)

    def compute(self, number):
        inputs = torch.randn(5, 4, generator=torch.Generator().manual_seed(number))
        self.model(inputs).sin().mean().backward()

    def read(self):
        state = self.model.state_dict() | self.average.state_dict()
        return {name: value.tolist() for name, value in copy.deepcopy(state).items()}


def train(names, until, killed_in=None):
    torch.set_num_threads(1)
    kinds = [globals()[name] for name in names]
    plain = Program(kinds)
    for number in range(1, until + 1):
        plain.compute(number)
        for optimizer in plain.optimizers:
            optimizer.step()
        plain.model.zero_grad()
    _EYES.clear()
    _EQUATIONS.clear()
    eye(9 + local_rank(), "cpu")
    ours = Program(kinds)
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    extra = {"ballast": nn.Linear(1024, 1024), "average": ours.average}
    options = {"extra_state": extra, "local": [_EYES, _EQUATIONS], "shared_losses": False}
    with instep.torch.join(ours.model, ours.optimizers, batch=1, **options) as job:
        for step in job.steps(until):
            if step.number == killed_in:
                log("waiting")
                await_flag("never")
            ours.compute(step.number)
            step.commit()
    log("ended", wrong=[name for name, value in plain.read().items() if ours.read()[name] != value])


@pytest.mark.parametrize("names", [[each.__name__ for each in OPTIMIZERS if each is not Shampoo], ["Shampoo"]])
def test_a_job_that_is_ended_and_killed_ends_like_a_plain_loop(cluster, names):
    directory = cluster.dir / "job"
    cluster.finish(cluster.host(train, 2, {"names": names, "until": 3}, dir=directory))
    killed = cluster.host(train, 1, {"names": names, "until": 9, "killed_in": 7}, dir=directory)
    cluster.wait_events("waiting")
    killed.kill()
    cluster.finish(cluster.host(train, 2, {"names": names, "until": 9}, dir=directory))
    assert [event.wrong for event in cluster.events("ended")] == [[]] * 4
