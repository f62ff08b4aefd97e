"""Nested dicts, lists and tuples, as `state_dict` returns them."""

import copy
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from typing import TypeVar

import numpy as np
import torch

T = TypeVar("T")


def leaves(name: str, tree: object) -> Iterator[tuple[str, object]]:
    if isinstance(tree, dict | list | tuple):
        for key, value in tree.items() if isinstance(tree, dict) else enumerate(tree):
            yield from leaves(f"{name}/{key}", value)
    else:
        yield name, tree


def orders(name: str, tree: object) -> dict[str, str]:
    """The keys of each `OrderedDict`, the only kind of dict whose order is a part of a state."""
    found = {name: repr(list(tree))} if isinstance(tree, OrderedDict) else {}
    if isinstance(tree, dict | list | tuple):
        for key, value in tree.items() if isinstance(tree, dict) else enumerate(tree):
            found |= orders(f"{name}/{key}", value)
    return found


def with_copied_containers(tree: T) -> T:
    """A copy that has the very same arrays."""
    arrays = {id(leaf): leaf for _, leaf in leaves("", tree) if isinstance(leaf, torch.Tensor | np.ndarray)}
    return copy.deepcopy(tree, arrays)


def by_name(kind: str, parts: Sequence[T]) -> dict[str, T]:
    """Their names in the state: `optimizer` if there is one, and otherwise `optimizer/0` and so on."""
    return {kind if len(parts) == 1 else f"{kind}/{index}": part for index, part in enumerate(parts)}
