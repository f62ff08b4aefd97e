"""Gives the job's weights also to an inner optimizer's own copies of them, such as master weights in float32.

Such an optimizer writes its copy over the model, which would undo each of the job's steps. A copy is a tensor in reach
of the optimizer or its hooks that has a parameter's values although a step has written it. One that is still as at
`join` may be a fixed anchor instead. It is left alone until a step puts the parameter back on it, and the local steps
up to there are then taken again. See journal/bugs/2102-diloco-master-weights.md.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import torch

from ..._checks.local import Local
from ..._checks.nodes import Reader
from ..._checks.reach import Reach
from ..._state.places import Footprint
from .._attributes import hooks_of
from .._checks.unsaved_averages import fits_a_tensor
from .._program.optimizers import is_stock, parameters_of

_SAMPLED_ELEMENTS = 16
_LONGEST_CONTAINER = 20_000
"""A longer one is data, which is not searched."""


class _Copy(NamedTuple):
    holder: torch.Tensor
    values: torch.Tensor
    """All of the holder, or the part of a flat one."""
    parameter: torch.Tensor


class MasterWeights:
    def __init__(self, model: torch.nn.Module, optimizers: Sequence[torch.optim.Optimizer]) -> None:
        self._model = model
        self._optimizers = optimizers
        self._reach = Reach(Reader(Local(()), (), is_dict_state=False), lambda _: None, lambda _: None)
        self._views: dict[int, torch.Tensor] = {}
        """A tensor on the memory of each NumPy array, by the array's identity."""
        self._unwritten = {id(each): _mark(each) for each in self._tensors()}
        self._proved: set[int] = set()
        self._found: list[_Copy] | None = None
        self._doubtful: list[_Copy] = []

    def find(self) -> None:
        """Called before the model's weights are replaced."""
        if self._found is None:
            self._found = [it for it in self._pair(self._tensors()) if self._may_be_a_copy(it)]

    @torch.no_grad()
    def follow(self) -> None:
        """Called after the model's weights were replaced."""
        found, self._found = self._found or [], None
        for each in found:
            weights = each.parameter.to(each.values).reshape(each.values.shape)
            if self._is_written(each.holder):
                # Where the job has not moved a weight, the copy keeps its further digits.
                is_same = each.values.to(each.parameter.dtype).to(weights) == weights
                each.values.copy_(each.values.where(is_same, weights))
            elif not _is_close(each.values, each.parameter):
                self._doubtful.append(each)

    def has_undone_the_job(self) -> bool:
        """Called after a step. Whether it began from a copy that `follow` has left alone."""
        if not self._doubtful:
            return False
        tensors, parameters = self._tensors(), {it.parameter for it in self._doubtful}
        proved = [it for it in self._pair(tensors) if it.parameter in parameters]
        self._proved.update(id(it.holder) for it in proved)
        unwritten = {id(it) for it in tensors if id(it) in self._unwritten and not self._is_written(it)}
        parameters.difference_update(it.parameter for it in proved)
        self._doubtful = [it for it in self._doubtful if id(it.holder) in unwritten and it.parameter in parameters]
        return bool(proved)

    def _is_written(self, tensor: torch.Tensor) -> bool:
        return id(tensor) in self._proved or self._unwritten.get(id(tensor)) != _mark(tensor)

    def _may_be_a_copy(self, pair: _Copy) -> bool:
        """A step may make moments of zero for a parameter of zeros."""
        return bool(pair.holder.any()) or id(pair.holder) in self._proved or not self._is_written(pair.holder)

    def _tensors(self) -> list[torch.Tensor]:
        """Those that the program's own code in a step can reach, other than the model's."""
        hooks = [hook for each in self._optimizers for hook in hooks_of(each) if not _is_ours(hook)]
        if not hooks and all(map(is_stock, self._optimizers)):
            return []
        self._reach.set_roots({str(index): it for index, it in enumerate([*self._optimizers, *hooks])}, _is_data)
        self._reach.update(self._reach.changed(), _is_data)
        models = Footprint(list(self._model.state_dict().values()))
        values = [node.value for node in self._reach.nodes.values()]
        arrays = [it for it in values if type(it) is np.ndarray and fits_a_tensor(it)]
        self._views = {id(it): self._views.get(id(it), torch.from_numpy(it)) for it in arrays}
        return [each for each in filter(_is_plain, [*values, *self._views.values()]) if not models.touches(each)]

    def _pair(self, tensors: list[torch.Tensor]) -> Iterator[_Copy]:
        """Parameters with equal values get their copies in order, unless the optimizer's `state` says whose each is."""
        by_size = defaultdict(list)
        owners: dict[int, list[torch.nn.Parameter]] = {}
        for parameter in dict.fromkeys(it for each in self._optimizers for it in parameters_of(each) if _is_plain(it)):
            by_size[parameter.numel()].append(parameter)
            for state in (getattr(each, "state", {}).get(parameter) for each in self._optimizers):
                owners |= {id(it): [parameter] for it in (state.values() if isinstance(state, dict) else ())}
        samples = {it: _sample(it) for each in by_size.values() for it in each} if tensors else {}
        counts: dict[torch.Tensor, int] = defaultdict(int)
        for tensor in tensors:
            sample = _sample(tensor)
            alike = [it for it in owners.get(id(tensor), by_size[tensor.numel()]) if it.numel() == tensor.numel()]
            if equal := [it for it in alike if _is_close(sample, samples[it]) and _is_close(tensor, it)]:
                parameter = min(equal, key=counts.__getitem__)
                counts[parameter] += 1
                yield _Copy(tensor, tensor.detach(), parameter)
            elif id(tensor) not in owners and tensor.dim() == 1:
                yield from self._parts_of(tensor)

    def _parts_of(self, flat: torch.Tensor) -> list[_Copy]:
        lists = [group["params"] for each in self._optimizers for group in each.param_groups]
        lists += map(parameters_of, self._optimizers)
        for parameters in *lists, *([it for it in each if it.requires_grad] for each in lists):
            if sum(sizes := [each.numel() for each in parameters]) == len(flat):
                parts = [_Copy(flat, *it) for it in zip(torch.split(flat.detach(), sizes), parameters, strict=True)]
                if all(_is_close(it.values, it.parameter) for it in parts):
                    return parts
        return []


def _is_ours(hook: object) -> bool:
    return str(getattr(hook, "__module__", "")).startswith("instep.torch._")


def _is_data(value: object) -> bool:
    return isinstance(value, list | tuple | dict | set) and len(value) > _LONGEST_CONTAINER


def _is_plain(value: object) -> bool:
    if not issubclass(type(value), torch.Tensor):
        return False
    assert isinstance(value, torch.Tensor)
    return value.layout == torch.strided and value.is_floating_point() and value.itemsize > 1 and value.numel() > 0


def _sample(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().reshape(-1)[:: tensor.numel() // _SAMPLED_ELEMENTS | 1].cpu()


def _mark(tensor: torch.Tensor) -> tuple[float, float]:
    return float(tensor.detach().sum(dtype=torch.float64)), float(tensor.detach().abs().sum(dtype=torch.float64))


def _is_close(copy: torch.Tensor, parameter: torch.Tensor) -> bool:
    """An optimizer may round up or down at random."""
    tolerance = 0 if copy.dtype == parameter.dtype else torch.finfo(parameter.dtype).eps
    least = tolerance * torch.finfo(parameter.dtype).smallest_normal
    return torch.allclose(copy.detach().to(parameter).reshape(parameter.shape), parameter, rtol=tolerance, atol=least)
