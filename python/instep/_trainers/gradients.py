"""Turns the sum of a worker's batches into its part of DDP's gradient."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.autograd.graph import get_gradient_edge

from ..torch import Job


@contextlib.contextmanager
def gradients_times(factor: float, job: Job) -> Iterator[None]:
    """Multiplies whatever a backward pass adds to a parameter's `.grad`, however the program begins that pass.

    A hook on the parameter itself would also multiply the results of `torch.autograd.grad`.
    """

    def multiply(gradients: tuple[torch.Tensor | None, ...]) -> tuple[torch.Tensor | None, ...]:
        return tuple(None if each is None else each * factor for each in gradients)

    parameters = job._training.parameters.values() if factor != 1 else ()
    # A parameter refers to its node only weakly.
    nodes = [_accumulator(each) for each in parameters if each.is_floating_point()]
    handles = [node.register_prehook(multiply) for node in nodes]
    try:
        yield
    finally:
        for handle in handles:
            handle.remove()


def _accumulator(parameter: torch.Tensor) -> Any:
    """A frozen parameter is thawed for this, since a batch's hook may thaw it."""
    was_thawed, parameter.requires_grad = parameter.requires_grad, True
    node = get_gradient_edge(parameter).node
    parameter.requires_grad = was_thawed
    return node
