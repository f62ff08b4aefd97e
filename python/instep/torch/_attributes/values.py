"""The standard values that a step may work out and keep. Only these constructors are ever called by a load."""

import functools
import logging
import pathlib
import types
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import torch

BASES: dict[str, type] = {
    kind.__name__: kind for kind in (OrderedDict, defaultdict, dict, list, set, deque, types.SimpleNamespace, object)
}
"""The native classes from which the class of an object that a step makes may derive."""


class Value(NamedTuple):
    kind: type
    take_apart: Callable[[Any], list[Any]]
    make: Callable[..., object]


VALUES = {
    "complex": Value(complex, lambda it: [it.real, it.imag], complex),
    "slice": Value(slice, lambda it: [it.start, it.stop, it.step], slice),
    "range": Value(range, lambda it: [it.start, it.stop, it.step], range),
    "size": Value(torch.Size, list, lambda *extents: torch.Size(extents)),
    "finfo": Value(torch.finfo, lambda it: [getattr(torch, it.dtype)], torch.finfo),
    "numpy type": Value(np.dtype, lambda it: [np.lib.format.dtype_to_descr(it)], np.lib.format.descr_to_dtype),
    "path": Value(pathlib.PosixPath, lambda it: [str(it)], pathlib.PosixPath),
    "logger": Value(logging.Logger, lambda it: [it.name], logging.getLogger),
    "partial": Value(
        functools.partial,
        lambda it: [it.func, it.args, it.keywords],
        lambda function, arguments, keywords: functools.partial(function, *arguments, **keywords),
    ),
}
