"""Refuses a backward pass that writes into gradients of an earlier step, as the replay of a CUDA graph does.

It fires no hook, and every step begins without gradients, so each parameter would seem to be unused.
"""

import contextlib
from collections.abc import Iterator, Sequence

import torch

from ..._errors import UsageError
from .check import Check

_COMPARED_ELEMENTS = 4096
_MOST_WATCHED = 3
"""The gradient of a single bias may be the same in every step."""
_LARGEST_KEPT = 1 << 20
"""A gradient with more bytes is kept only if it was made before the loop."""


class DroppedGradients(Check):
    def __init__(self, parameters: Sequence[torch.nn.Parameter]) -> None:
        self._smallest = sorted((it for it in parameters if it.requires_grad), key=torch.numel)[:_MOST_WATCHED]
        self._kept: list[torch.Tensor] = []
        self._copies: list[torch.Tensor] = []

    def begin_step(self, number: int) -> None:
        with self._unless_taken_back():
            self._keep(of_any_size=True)
            self._copies = [it.clone() for it in self._kept]

    def after_backward(self, *, has_gradients: bool) -> None:
        with self._unless_taken_back():
            if has_gradients:
                self._keep(of_any_size=False)
            else:
                self._check_kept()

    @contextlib.contextmanager
    def _unless_taken_back(self) -> Iterator[None]:
        """Under `mode="reduce-overhead"`, the next compiled call makes the last one's gradients unreadable."""
        try:
            yield
        except RuntimeError:
            self._kept, self._copies = [], []

    def _keep(self, *, of_any_size: bool) -> None:
        """Called before the parameters' gradients are dropped."""
        gradients = [it.grad for it in self._smallest if it.grad is not None and it.grad.layout == torch.strided]
        gradients = [it for it in gradients if type(it) is torch.Tensor and 0 not in it.stride()]
        if gradients:
            small = [it for it in gradients if of_any_size or it.untyped_storage().nbytes() <= _LARGEST_KEPT]
            self._kept = list(map(_first_elements, small))
            self._copies = []

    def _check_kept(self) -> None:
        for gradient, copy in zip(self._kept, self._copies, strict=False):
            if gradient.any() and not torch.equal(gradient.nan_to_num(), copy.nan_to_num()):
                raise UsageError(
                    "this step has written into gradients from before it, and has given the parameters none. A CUDA "
                    "graph that has captured backward() does so, and the model would not be trained\n"
                    'hint: use torch.cuda.make_graphed_callables() or torch.compile(mode="reduce-overhead") instead'
                )


def _first_elements(tensor: torch.Tensor) -> torch.Tensor:
    """A view would keep the tensor itself alive, which the search for averages would then follow.

    With a parameter's shape, it would make that search begin again in every step. So it gets six axes.
    """
    return tensor.as_strided([min(tensor.numel(), _COMPARED_ELEMENTS), 1, 1, 1, 1, 1], [1] * 6).data
