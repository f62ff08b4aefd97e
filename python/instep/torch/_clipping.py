"""Sees calls of PyTorch's clipping functions. A gradient that the loop has assigned shows no other sign of them."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import wraps
from typing import Any

import torch
from torch.nn.utils import clip_grad

# From PyTorch 2.6 on `clip_grad_norm_` calls the last one, so it is seen also if the program has imported it by name.
_FUNCTIONS = [
    (torch.nn.utils, "clip_grad_norm_"),
    (torch.nn.utils, "clip_grad_value_"),
    (clip_grad, "_clip_grads_with_norm_"),
]


class Clipping:
    """Wraps those functions until `close`, so that each call runs inside `watching(parameters)`."""

    def __init__(self, watching: Callable[[list[torch.Tensor]], AbstractContextManager[None]]) -> None:
        self._watching = watching
        self._originals = [(owner, name, getattr(owner, name)) for owner, name in _FUNCTIONS if hasattr(owner, name)]
        for owner, name, original in self._originals:
            setattr(owner, name, self._wrap(original))

    def _wrap(self, original: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(original)
        def clip(parameters: Any, *args: Any, **options: Any) -> Any:
            # Dynamo can't trace the check.
            if torch.compiler.is_compiling():
                return original(parameters, *args, **options)
            listed = [parameters] if isinstance(parameters, torch.Tensor) else list(parameters)
            with self._watching(listed):
                return original(listed, *args, **options)

        return clip

    def close(self) -> None:
        for owner, name, original in self._originals:
            setattr(owner, name, original)
