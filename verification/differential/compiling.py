"""Optimizers whose step the program has compiled. The manual says that a job runs them uncompiled."""

from typing import Any

import torch


def _must_not_run(*_: object) -> Any:
    """A backend. A real one would only round otherwise, which the tolerances would hide."""
    raise AssertionError("the optimizer's step ran compiled")


def compile_step(optimizer: Any, *, may_run: bool = False) -> None:
    optimizer.step = torch.compile(optimizer.step, backend="eager" if may_run else _must_not_run)


def with_compiled_step(kind: Any) -> type:
    """For a trainer, whose scheduler is made later and needs `step` to be a method."""
    return type(kind.__name__, (kind,), {"step": torch.compile(kind.step, backend=_must_not_run)})
