"""Keeps every `DistributedDataParallel` wrapper of the model switched off while a group is in a job.

A wrapper would average the processes' gradients with equal weights. A loop from DDP may switch it on again for its last
micro-batch, and `join` may have been given only the module inside it.
"""

import contextlib
import functools
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel

from .._program.plain import switch_off


@contextlib.contextmanager
def wrappers_switched_off(parameters: Iterable[torch.Tensor]) -> Iterator[None]:
    """A wrapper decides in each forward pass whether the backward pass synchronises."""
    kind: Any = DistributedDataParallel
    original, trained = kind._pre_forward, set(map(id, parameters))

    @functools.wraps(original)
    def pre_forward(wrapper: DistributedDataParallel, *args: Any, **options: Any) -> Any:
        if not trained.isdisjoint(map(id, wrapper.parameters())):
            switch_off(wrapper)
        return original(wrapper, *args, **options)

    kind._pre_forward = torch.compiler.disable(pre_forward)  # type: ignore[no-untyped-call]
    try:
        yield
    finally:
        kind._pre_forward = original
