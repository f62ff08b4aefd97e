"""A second `on_train_begin`, for a worker that becomes the writer in mid-run.

Callbacks open their outputs there, and only on the main process. They also reset what they gather, such as a best loss.
An attribute that both calls set up alike doesn't depend on the rank, so it gets back what it had before the second.
"""

import collections
import contextlib
import itertools
import types
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

from .._objects import dict_of, is_library

_DEPTH, _WIDTH = 4, 50
"""Of an outline. A callback may hold a whole data set."""
_COUNTERS = "global_step", "num_input_tokens_seen"
_CONTAINERS = list, collections.deque, dict, set


class FirstBeginning:
    def __init__(self, callbacks: list[Any], state: Any) -> None:
        """The callbacks have just had their first `on_train_begin`."""
        self._counters = [getattr(state, name) for name in _COUNTERS]
        self._outlines = [(it, name, _outline(value)) for it in callbacks for name, value in _attributes(it).items()]

    @contextlib.contextmanager
    def repeated(self, state: Any) -> Iterator[None]:
        """For the second."""
        counters = list(zip(self._counters, (getattr(state, name) for name in _COUNTERS), strict=True))
        present = [(it, name, first) for it, name, first in self._outlines if name in vars(it)]
        values = [vars(it)[name] for it, name, _ in present]
        contents = list(map(_contents_of, values))
        yield
        for (callback, name, first), value, before in zip(present, values, contents, strict=True):
            if name in vars(callback) and _is_alike(first, _outline(vars(callback)[name]), counters):
                if vars(callback)[name] is value and before is not None:
                    _refill(value, before)
                vars(callback)[name] = value


def reopen_integrations(callbacks: list[Any]) -> None:
    """Those of transformers, such as W&B's, count as set up on any rank, but start their run only on rank 0."""
    for each in callbacks:
        is_stock = any(kind.__module__.startswith("transformers.integrations") for kind in type(each).__mro__)
        if is_stock and _attributes(each).get("_initialized") is True:
            each._initialized = False


def _attributes(value: object) -> dict[str, Any]:
    return dict(dict_of(value) or {})


def _contents_of(value: object) -> dict[Any, Any] | list[Any] | None:
    """The hook may empty a container in place."""
    if isinstance(value, dict):
        return dict(value)
    return list(value) if isinstance(value, _CONTAINERS) else None


def _refill(container: Any, contents: Any) -> None:
    if len(container) < len(contents):
        container.clear()
        (container.update if isinstance(container, dict | set) else container.extend)(contents)


def _outline(value: Any, depth: int = _DEPTH) -> object:
    """Nested lists, which later changes don't reach. No float or array tells a rank, so only its type counts."""
    if isinstance(value, float | np.ndarray | torch.Tensor | torch.nn.Module):
        return type(value)
    if isinstance(value, dict):
        parts: Any = value.values()
    elif isinstance(value, (*_CONTAINERS, tuple)):
        parts = value
    elif isinstance(value, types.SimpleNamespace) or (_attributes(value) and not is_library(type(value).__module__)):
        parts = _attributes(value).values()
    else:
        return value
    if not depth:
        return [id(value)]
    return [type(value), len(parts), *(_outline(it, depth - 1) for it in list(itertools.islice(parts, _WIDTH)))]


def _is_alike(first: object, second: object, counters: list[tuple[int, int]]) -> bool:
    """`counters` has the values of each of the Trainer's counters at the two calls, from which a callback may count."""
    if isinstance(first, list) and isinstance(second, list):
        return len(first) == len(second) and all(map(_is_alike, first, second, itertools.repeat(counters)))
    if type(first) is type(second) is int:
        return first == second or (first, second) in counters
    return first is second or (type(first) is type(second) is str and first == second)
