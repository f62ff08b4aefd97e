"""Spare copies of the items that have been handed out. The program may change an item, and then ask for it again."""

import sys
from typing import Any

import numpy as np

NO_SPARE = object()
"""Stands for an item that is not plain data. It is read anew if it is needed again."""
_IMMUTABLE = {type(None), bool, int, float, str, bytes}


def spare_of(item: Any) -> Any:
    """`deepcopy` would copy all of a tensor of which the item is a view, and is slow for a list of tokens."""
    kind = type(item)
    if kind in _IMMUTABLE or isinstance(item, np.number):
        return item
    if kind in (list, tuple, dict):
        values = list(item.values() if kind is dict else item)
        if not _IMMUTABLE.issuperset(map(type, values)):
            values = list(map(spare_of, values))
            if any(value is NO_SPARE for value in values):
                return NO_SPARE
        return dict(zip(item, values, strict=True)) if kind is dict else kind(values)
    if isinstance(item, np.ndarray) and not item.dtype.hasobject:
        return item.copy()
    if "torch" in sys.modules and isinstance(item, sys.modules["torch"].Tensor):
        return item.clone()
    return NO_SPARE
