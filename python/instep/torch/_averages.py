"""Notices an average of the weights that the state leaves out, and that would begin again on every restart.

Such an average is a tensor with a parameter's shape that moves part of the way towards that parameter, again and again.
A copy moves all the way, and anything else moves in another direction. A few elements of one parameter are compared.
"""

import gc
import weakref
from collections import Counter
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

from .._errors import changed_state
from ._guard import leaves
from ._optimizers import parameters_of
from ._training import Training

_PLAIN_TENSORS = torch.Tensor, torch.nn.Parameter
_SAMPLED_ELEMENTS = 64
_FEWEST_ELEMENTS = 8
"""Shorter vectors may be parallel by chance."""
_LEAST_COSINE = 0.9999
_COPY_ERROR = 0.1
"""A tensor that ends this near the weights, as a share of its move, is a copy, perhaps in a coarser type."""
_MOVES_NEEDED = 2
_MOST_SEARCHES = 4
"""Each reads the list of all the process's objects. One is needed after each step that has replaced the average."""


class Averages:
    def __init__(self, training: Training) -> None:
        self._training = training
        shapes = Counter(parameter.shape for parameter in training.model.parameters())
        usable = {
            name: parameter
            for name, parameter in training.parameters.items()
            if parameter.requires_grad and parameter.numel() >= _FEWEST_ELEMENTS
        }
        self._name = min(usable, key=lambda name: (shapes[usable[name].shape], -usable[name].dim()), default=None)
        self._searches = 0
        self._watched: list[tuple[weakref.ref[torch.Tensor], torch.Tensor]] = []
        """Each tensor that may be an average, with its sample at the last look."""
        self._weights = torch.empty(0)
        self._moves = 0

    def begin_loop(self) -> None:
        if self._name is not None:
            self._weights = _sample(self._training.parameters[self._name])
            if not self._searches:
                self._watched = [(weakref.ref(each), _sample(each)) for each in self._search(self._name)]

    def check(self) -> None:
        """Called after each step. Raises `UsageError` once a tensor outside the state has moved as an average does."""
        if self._name is None or not self._watched:
            return
        # The loop may update its average before `advance`, or after it.
        targets = self._weights, _sample(self._training.parameters[self._name])
        self._weights = targets[1]
        alive = [(tensor, sample) for ref, sample in self._watched if (tensor := ref()) is not None]
        replaced = [sample for ref, sample in self._watched if ref() is None]
        earlier = {id(tensor): [sample] for tensor, sample in alive}
        may_search = replaced and self._searches < _MOST_SEARCHES
        self._watched = []
        for tensor in self._search(self._name) if may_search else [tensor for tensor, _ in alive]:
            if not _is_like(tensor, self._training.parameters[self._name]):
                continue
            sample = _sample(tensor)
            if any(_moves_towards(old, sample, targets) for old in earlier.get(id(tensor), replaced)):
                if self._is_saved(tensor):
                    continue
                self._moves += 1
            self._watched.append((weakref.ref(tensor), sample))
        if self._moves >= _MOVES_NEEDED:
            raise changed_state(
                f"the program keeps an average of {self._name} that is not in the state, so it would begin again on "
                "every worker that joins or is restarted\n"
                "hint: pass an object that has it in its state_dict in extra_state=, and update it in on_apply=. "
                "That takes a new job, which may begin with this one's exported weights"
            )

    def _search(self, name: str) -> list[torch.Tensor]:
        """The process's tensors that are like the parameter, but for the memory of the model and of optimizers."""
        self._searches += 1
        found: list[object] = []
        trained: list[object] = list(self._training.model.parameters())
        for each in gc.get_objects():
            if type(each) in _PLAIN_TENSORS:
                found.append(each)
            elif issubclass(type(each), torch.optim.Optimizer) and vars(each).keys() >= {"param_groups", "state"}:
                trained += parameters_of(each)
                trained += [leaf for _, leaf in leaves("", list(each.state.values()))]

        def alike(values: list[Any]) -> list[torch.Tensor]:
            parameter = self._training.parameters[name]
            return [each for each in values if type(each) in _PLAIN_TENSORS and _is_like(each, parameter)]

        excluded = {each.data_ptr() for each in alike(trained)}
        return [each for each in alike(found) if each.data_ptr() not in excluded]

    def _is_saved(self, tensor: torch.Tensor) -> bool:
        """Whether the state has its values, or may have them in another form. A `state_dict` may return copies."""
        shapes = {each.shape for each in self._training.model.state_dict().values() if isinstance(each, torch.Tensor)}
        for name, leaf in self._arrays_in_state():
            if _is_like(leaf, tensor) and torch.equal(_sample(leaf.to(tensor.dtype)), _sample(tensor)):
                return True
            if name.startswith("/extra/") and leaf.numel() >= tensor.numel():
                if leaf.shape not in shapes or leaf.dtype != tensor.dtype:
                    return True
        return False

    def _arrays_in_state(self) -> Iterator[tuple[str, torch.Tensor]]:
        for name, leaf in leaves("", self._training.state_dict()):
            if isinstance(leaf, torch.Tensor):
                yield name, leaf
            elif isinstance(leaf, np.ndarray | bytes):
                # Only its size is of interest.
                yield name, torch.empty(len(leaf) if isinstance(leaf, bytes) else leaf.size, device="meta")


def _is_like(tensor: torch.Tensor, other: torch.Tensor) -> bool:
    is_dense = tensor.layout == torch.strided and not tensor.is_meta and not tensor.is_nested
    return is_dense and tensor.is_floating_point() and tensor.shape == other.shape and _has_memory(tensor)


def _has_memory(tensor: torch.Tensor) -> bool:
    """One that is left over from `torch.func` has none, and a sharding library may have freed another's."""
    try:
        return tensor.untyped_storage().data_ptr() != 0
    except RuntimeError:
        return False


def _sample(tensor: torch.Tensor) -> torch.Tensor:
    """The same elements whatever the strides."""
    positions = torch.arange(0, tensor.numel(), tensor.numel() // _SAMPLED_ELEMENTS | 1, device=tensor.device)
    return tensor.detach().take(positions).cpu().double()


def _moves_towards(old: torch.Tensor, new: torch.Tensor, targets: tuple[torch.Tensor, ...]) -> bool:
    move = new - old
    # A copy that is one step behind moves part of the way towards the newer weights.
    if not move.any() or any((new - target).norm() <= _COPY_ERROR * move.norm() for target in targets):
        return False
    ways = [target - old for target in targets]
    return any(move.norm() < way.norm() and move @ way > _LEAST_COSINE * move.norm() * way.norm() for way in ways)
