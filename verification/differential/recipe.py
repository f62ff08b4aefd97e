"""The model, optimizers and schedules of a PyTorch loop. They are the same with and without instep."""

from collections.abc import Iterable, Sequence
from typing import Any

import torch
from torch.optim import SGD, AdamW, Optimizer, lr_scheduler
from torch.utils.checkpoint import checkpoint

import instep.torch

from .case import STEPS, Case
from .data import HELD_OUT, INPUTS, TARGETS, TOKENS
from .grouping import cut_like, shard, whole

CLIP = 0.3


class Block(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.linear = torch.nn.Linear(4, 4, dtype=torch.float64)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return torch.tanh(self.linear(inputs))


class Model(torch.nn.Module):
    gain = 1.0

    def __init__(self, case: Case) -> None:
        super().__init__()
        self.first: Any = Block()
        self.second: Any = Block()
        self.head = torch.nn.Linear(4, 1, dtype=torch.float64)
        self.recomputes = case["model"] == "checkpointing"
        if case["model"] == "tied":
            self.second.linear.weight = self.first.linear.weight

    def forward(self, inputs: torch.Tensor) -> Any:
        hidden = self.first(inputs)
        hidden = checkpoint(self.second, hidden, use_reentrant=False) if self.recomputes else self.second(hidden)
        return self.gain * self.head(hidden)[:, 0]


class ModelWithExtraState(Model):
    def __init__(self, case: Case) -> None:
        super().__init__(case)
        self.gain = 1.0

    def get_extra_state(self) -> dict[str, float]:
        return {"gain": self.gain}

    def set_extra_state(self, state: dict[str, float]) -> None:
        self.gain = state["gain"]


class Handwritten(Optimizer):
    """It keeps a count in an attribute, which its `state_dict` leaves out."""

    def __init__(self, parameters: Iterable[torch.Tensor], rate: float) -> None:
        super().__init__(parameters, {"lr": rate})
        self.count = 0

    def step(self, closure: Any = None) -> Any:
        self.count += 1
        for group in self.param_groups:
            for parameter in (each for each in group["params"] if each.grad is not None):
                parameter.data.sub_(parameter.grad, alpha=group["lr"] * (1 + 1 / self.count))


class WithViews(Optimizer):
    """It steps the weights through views, which it makes in its first step."""

    def __init__(self, parameters: Iterable[torch.Tensor], rate: float) -> None:
        super().__init__(parameters, {"lr": rate})
        self.views: list[torch.Tensor] = []

    def step(self, closure: Any = None) -> Any:
        (group,) = self.param_groups
        self.views = self.views or [each.detach() for each in group["params"]]
        for view, parameter in zip(self.views, group["params"], strict=True):
            if parameter.grad is not None:
                view.sub_(parameter.grad, alpha=group["lr"])


def _optimizers(kind: str, parameters: list[Any], rate: float) -> list[Any]:
    match kind:
        case "sgd":
            return [SGD(parameters, rate, weight_decay=0.01)]
        case "momentum":
            return [SGD(parameters, rate, momentum=0.8)]
        case "adamw" | "portable":
            groups: list[dict[str, Any]] = [{"params": parameters[:2]}, {"params": parameters[2:], "weight_decay": 0.0}]
            return [(AdamW if kind == "adamw" else instep.torch.AdamW)(groups, rate)]
        case "tensor_rate":
            return [SGD(parameters, torch.tensor(rate, dtype=torch.float64))]
        case "two":
            return [SGD(parameters[:-2], rate), SGD(parameters[-2:], rate, weight_decay=0.1)]
        case "with_views":
            return [WithViews(parameters, rate)]
    return [Handwritten(parameters, rate)]


def _schedulers(kind: str, optimizer: Optimizer, rate: float, steps: int) -> list[Any]:
    match kind:
        case "cosine":
            return [lr_scheduler.CosineAnnealingLR(optimizer, steps)]
        case "one_cycle":
            return [lr_scheduler.OneCycleLR(optimizer, rate, total_steps=steps, cycle_momentum=False)]
        case "warmup":
            parts = [lr_scheduler.LinearLR(optimizer, 0.2, total_iters=3), lr_scheduler.ExponentialLR(optimizer, 0.95)]
            return [lr_scheduler.SequentialLR(optimizer, parts, [3])]
    return []


class Recipe:
    def __init__(self, case: Case, rate_factor: float = 1.0, *, is_sharded: bool = False) -> None:
        torch.manual_seed(case.seed)
        self.case, self.rate = case, 0.05 * rate_factor
        self.model = (ModelWithExtraState if case["extra"] == "module" else Model)(case)
        if is_sharded:
            shard(self.model, case)
        self.wrapped: torch.nn.Module = self.model
        """What the loop calls."""
        self.begin_step(0)
        self.optimizers = _optimizers(case["optimizer"], self.parameters, self.rate)
        self.loaded_steps = case.start_step * case.local_steps if case["start"] == "checkpoint" else 0
        self._steps = self.loaded_steps + STEPS * case.local_steps - 2 * (case["until"] == "rounded")
        self.schedulers = [
            it for each in self.optimizers for it in _schedulers(case["schedule"], each, self.rate, self._steps)
        ]
        has_average = case["extra"] in ("average", "views", "late_views")
        self.average = [each.detach().clone() for each in self.parameters] if has_average else []
        self.views = [each.detach() for each in self.parameters] if case["extra"] == "views" else []
        """Once there are any, the average reads the weights through them."""

    @property
    def parameters(self) -> list[torch.nn.Parameter]:
        return list(self.model.parameters())

    def load_checkpoint(self) -> None:
        """Of an earlier training without instep. With `start=weights`, the optimizers and schedules begin anew."""
        earlier = Recipe(self.case)
        for step in range(self.case.start_step * self.case.local_steps):
            earlier.loss(range(step, step + 4)).backward()
            earlier.optimize()
            earlier.schedule()
        weights = earlier.model.state_dict()
        self.model.load_state_dict(
            {name: cut_like(own, weights[name]) for name, own in self.model.state_dict().items()}
        )
        if self.loaded_steps:
            for own, saved in zip(
                self.optimizers + self.schedulers, earlier.optimizers + earlier.schedulers, strict=True
            ):
                own.load_state_dict(saved.state_dict())
            for parameter, entry in (item for each in self.optimizers for item in each.state.items()):
                entry.update({key: cut_like(parameter, value) for key, value in entry.items()})

    def outer_optimizer(self, rate_factor: float = 1.0) -> Optimizer:
        return SGD(self.parameters, 0.8 * rate_factor, momentum=0.5, nesterov=True)

    def weight(self, items: Sequence[int]) -> float:
        """The count that `loss` is a mean over."""
        return float(TOKENS[list(items)].sum()) if self.case["weight"] == "tokens" else len(items)

    def loss(self, items: Sequence[int]) -> Any:
        errors = (self.wrapped(INPUTS[list(items)]) - TARGETS[list(items)]).square()
        return (errors * TOKENS[list(items)] if self.case["weight"] == "tokens" else errors).sum() / self.weight(items)

    def evaluate(self, stage: int, share: range = range(len(HELD_OUT))) -> dict[str, float]:
        """Each stage has a measure of its own."""
        items = [HELD_OUT[index] for index in share]
        with torch.no_grad():
            return {"error": float((self.model(INPUTS[items]) - TARGETS[items] - stage).abs().sum())}

    def begin_step(self, number: int) -> None:
        if self.case["freezing"] == "in_step":
            self.model.first.requires_grad_(number % 3 != 0)

    def after_step(self, step: int) -> None:
        """With instep, this is `on_apply`."""
        if self.case["extra"] == "late_views" and step == self.case.start_step + 2:
            self.views += [each.detach() for each in self.parameters]
        for average, parameter in zip(self.average, self.views or self.parameters, strict=False):
            average.lerp_(parameter.detach(), 0.2)
        if self.case["extra"] == "module" and step == self.case.start_step + 3:
            self.model.gain = 0.75
        if self.case["freezing"] == "on_apply" and step - self.case.start_step in (3, 14):
            self.model.first.requires_grad_(step - self.case.start_step == 14)
        if self.case["schedule"] == "on_apply":
            for group in self.groups():
                if isinstance(group["lr"], torch.Tensor):
                    group["lr"].fill_(self.rate * 0.9**step)
                else:
                    group["lr"] = self.rate * 0.9**step

    def groups(self) -> list[dict[str, Any]]:
        return [group for optimizer in self.optimizers for group in optimizer.param_groups]

    def optimize(self) -> None:
        """What a loop without instep does after `backward`."""
        if self.case.has("clip"):
            torch.nn.utils.clip_grad_norm_(self.parameters, CLIP)
        for optimizer in self.optimizers:
            optimizer.step()
        self.model.zero_grad()

    def schedule(self) -> None:
        """A `OneCycleLR` can't be stepped beyond its end."""
        for scheduler in self.schedulers:
            if self.case["schedule"] != "one_cycle" or scheduler.last_epoch < self._steps:
                scheduler.step()

    def weights(self) -> list[float]:
        # This reshards a model that an evaluation has left gathered.
        self.model.state_dict()
        return [*torch.cat([whole(it).flatten() for it in [*self.parameters, *self.average]]).tolist(), self.model.gain]
