"""A trainer's hooks around the optimizer's step. They run inside `apply` but in no replay, so they may only look."""

from collections.abc import Callable

import numpy as np
import torch

from .. import _native
from ..torch._program.trees import leaves
from ..torch._state.arithmetic import generators_of
from ..torch._update.replica import Training
from .refusals import refusal

_INTEGER_OF_SIZE = {1: torch.int8, 2: torch.int16}


def observe(hook: str, training: Training, call: Callable[[], object]) -> None:
    """Refuses a hook that changes the state or a gradient. The random numbers that it draws are put back."""
    generators = [(each, each.get_state()) for each in generators_of(training._device)]
    before = _read(training)
    call()
    if changed := before ^ _read(training):
        raise refusal(
            f"changing gradients, weights or the optimizer in {hook} ({min(changed)[0]})",
            "a worker that catches up doesn't call it. Use the optimizer's register_step_pre_hook() or "
            "register_step_post_hook(), which may read the trainer's counts of steps and epochs",
        )
    for generator, numbers in generators:
        generator.set_state(numbers)


def _read(training: Training) -> set[tuple[str, object]]:
    """Only the values show a write through `.data`."""
    parameters = training.parameters
    tree = training.state.state_dict() | {"buffers": training.buffers._lives()}
    tree["gradients"] = {name: each.grad for name, each in parameters.items()}
    tree["requires_grad"] = {name: each.requires_grad for name, each in parameters.items()}
    # Every device's kernels are queued before the first wait.
    marks = {name[1:]: _mark(leaf) for name, leaf in leaves("", tree)}
    return {
        (name, it.numpy(force=True).tobytes() if isinstance(it, torch.Tensor) else it) for name, it in marks.items()
    }


def _mark(value: object) -> object:
    if isinstance(value, np.ndarray):
        return hash(value.tobytes())
    if not isinstance(value, torch.Tensor):
        return value if isinstance(value, str | bytes) else repr(value)
    values = (value.coalesce().values() if value.is_sparse else value).detach().contiguous()
    if checksum := _native.checksum_of_gradient(values):
        return checksum[1]
    # The sum of the bits shows any one element. The sum of the values shows new signs, which cancel out in that.
    bits = values.view(-1).view(_INTEGER_OF_SIZE.get(values.itemsize, torch.int32))
    sums = [bits.sum(dtype=bits.dtype), *([values.sum(dtype=torch.float32)] if values.is_floating_point() else [])]
    return torch.cat([each.view(1).view(torch.uint8) for each in sums])
