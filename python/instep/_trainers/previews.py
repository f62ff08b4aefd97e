"""A copy of a loader's batch sampler, which draws an order without changing what the sampler itself draws next."""

import contextlib
import copy
import inspect
import random
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from torch.utils.data import Dataset, Sampler

from .._objects import is_library


def _parts(loader: Any) -> list[Any]:
    return [loader.batch_sampler, getattr(loader.batch_sampler, "sampler", None)]


def _shared(loader: Any) -> list[Any]:
    """The data, the model and the trainer, which are too large to copy."""
    shared = [loader.dataset]
    for part in _parts(loader):
        for value in getattr(part, "__dict__", {}).values():
            owner = getattr(value, "__self__", value)
            packages = {kind.__module__.partition(".")[0] for kind in type(owner).__mro__}
            is_of_library = packages & {"lightning", "transformers", "datasets"} and not isinstance(owner, Sampler)
            if is_of_library or isinstance(owner, Dataset | torch.nn.Module):
                shared.append(owner)
    return shared


def copy_batch_sampler(loader: Any) -> Any:
    """`None` if it can't be copied."""
    try:
        return copy.deepcopy(loader.batch_sampler, {id(each): each for each in _shared(loader)})
    except Exception:
        return None


def _shared_values(loader: Any) -> list[Any]:
    """The attributes and variables that the copy has in common with the sampler."""
    kinds = [kind for part in _parts(loader) for kind in type(part).__mro__ if not is_library(kind.__module__)]
    owners = [*_shared(loader), *kinds, *(sys.modules.get(kind.__module__) for kind in kinds)]
    values = [value for owner in owners for value in getattr(owner, "__dict__", {}).values()]
    for cell in [cell for each in values if inspect.isfunction(each) for cell in each.__closure__ or ()]:
        with contextlib.suppress(ValueError):
            values.append(cell.cell_contents)
    return values


@contextlib.contextmanager
def keeping_generators(loader: Any) -> Iterator[None]:
    """Afterwards those that the copy shares with the sampler are as they were."""
    with contextlib.ExitStack() as undo:
        for value in _shared_values(loader):
            if type(value) is random.Random:
                undo.callback(value.setstate, value.getstate())
            elif isinstance(value, np.random.Generator):
                undo.callback(setattr, value.bit_generator, "state", value.bit_generator.state)
            elif type(value) in (np.random.RandomState, torch.Generator):
                undo.callback(value.set_state, value.get_state())
        yield
