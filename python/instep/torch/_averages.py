"""Notices an average of the weights that the state leaves out, and that would begin again on every restart.

Such an average is a tensor with a parameter's shape that moves part of the way towards that parameter, again and again.
A copy moves all the way, and anything else moves in another direction. A few elements of one parameter are compared.
"""

import gc
import weakref
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any, NamedTuple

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
_LARGEST_SINE = 0.014
_SMALLEST_SINE = 1e-6
"""Anything less is rounding."""
_MARGIN = 10
"""A move must point this many times more exactly at the weights than in any direction that has another explanation."""
_COPY_ERROR = 0.1
"""A tensor that ends this near the weights, as a share of its move, is a copy, perhaps in a coarser type."""
_MOVES_NEEDED = 2
_MOST_SEARCHES = 4
"""Each reads the list of all the process's objects. One is needed after each step that has replaced the average."""
_EARLY_SEARCHES = 2, 16, 128
_SEARCH_PERIOD = 1024
"""An average may be made at any step. Every worker searches after the same steps, so that their pauses coincide."""


class _Watched(NamedTuple):
    """A tensor that may be an average."""

    tensor: weakref.ref[torch.Tensor]
    sample: torch.Tensor
    moves: int = 0
    """How often it, or a tensor that it has replaced, has moved as an average does."""
    in_state: Sequence[torch.Tensor] = ()
    """Samples of the state's tensors of its shape, at its last such move."""


class Averages:
    def __init__(self, training: Training) -> None:
        self._training = training
        shapes = Counter(parameter.shape for parameter in training.model.parameters())
        usable = {
            name: parameter
            for name, parameter in training.parameters.items()
            if parameter.requires_grad and parameter.numel() >= _FEWEST_ELEMENTS and _is_like(parameter, parameter)
        }
        self._name = min(usable, key=lambda name: (shapes[usable[name].shape], -usable[name].dim()), default=None)
        self._searches = 0
        self._watched: list[_Watched] = []
        self._weights: list[torch.Tensor] = []
        """Samples of the parameter at the last three looks."""

    def begin_loop(self) -> None:
        if self._name is not None:
            self._weights = [_sample(self._training.parameters[self._name])] * 3
            if not self._searches:
                self._watched = [_Watched(weakref.ref(each), _sample(each)) for each in self._search(self._name)]

    def check(self, step: int) -> None:
        """Called after each step. Raises `UsageError` once a tensor outside the state has moved as an average does."""
        is_due = step in _EARLY_SEARCHES or step % _SEARCH_PERIOD == 0
        if self._name is None or not (self._watched or is_due):
            return
        parameter = self._training.parameters[self._name]
        self._weights = [*self._weights[1:], _sample(parameter)]
        alive = [(tensor, each) for each in self._watched if (tensor := each.tensor()) is not None]
        replaced = [each for each in self._watched if each.tensor() is None]
        earlier = {id(tensor): [each] for tensor, each in alive}
        if is_due:
            self._searches = 0
        may_search = (is_due or replaced) and self._searches < _MOST_SEARCHES
        tensors = self._search(self._name) if may_search else [tensor for tensor, _ in alive]
        followed = [
            self._follow(each, earlier.get(id(each), replaced)) for each in tensors if _is_like(each, parameter)
        ]
        self._watched = [each for each in followed if each is not None]
        if any(each.moves >= _MOVES_NEEDED for each in self._watched):
            raise changed_state(
                f"the program keeps an average of {self._name} that is not in the state, so it would begin again on "
                "every worker that joins or is restarted\n"
                "hint: pass an object that has it in its state_dict in extra_state=, and update it in on_apply=. "
                "That takes a new job, which may begin with this one's exported weights"
            )

    def _follow(self, tensor: torch.Tensor, earlier: list[_Watched]) -> _Watched | None:
        """`earlier` has the tensor at the last look, or those that it may have replaced. `None` means it is saved."""
        now = _Watched(weakref.ref(tensor), _sample(tensor))
        for old in earlier:
            if torch.equal(old.sample, now.sample):
                return old._replace(tensor=now.tensor)
        for old in earlier:
            if _moves_towards(old.sample, now.sample, self._weights):
                arrays = dict(self._arrays_in_state())
                in_state = [
                    _sample(each).to(tensor.dtype).double() for each in arrays.values() if _is_like(each, tensor)
                ]
                # A copy of a saved average, such as a teacher, may be one step behind it.
                if any(torch.equal(each, now.sample) for each in (*in_state, *old.in_state)):
                    return None
                if self._may_be_saved_in_another_form(tensor, arrays):
                    return None
                return now._replace(moves=old.moves + 1, in_state=in_state)
        return now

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

    def _may_be_saved_in_another_form(self, tensor: torch.Tensor, arrays: dict[str, torch.Tensor]) -> bool:
        """Whether a part of `extra_state` may have the tensor's values in another shape or type."""
        shapes = {each.shape for each in self._training.model.state_dict().values() if isinstance(each, torch.Tensor)}
        values = _sample(tensor)[:2].tolist()
        for name, leaf in arrays.items():
            if name.startswith("/extra/") and leaf.numel() >= tensor.numel():
                if leaf.dtype != tensor.dtype or leaf.is_meta:
                    return True
                if leaf.shape not in shapes and all((leaf == value).any() for value in values):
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
    # The 8-bit types are too coarse for an average, and lack most operations.
    is_fine = tensor.is_floating_point() and tensor.itemsize > 1
    return is_dense and is_fine and tensor.shape == other.shape and _has_memory(tensor)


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


def _moves_towards(old: torch.Tensor, new: torch.Tensor, weights: list[torch.Tensor]) -> bool:
    move = new - old
    # The loop may update its average before `advance`, or after it.
    targets = weights[-2:]
    # A copy that is one step behind moves part of the way towards the newer weights.
    if not move.any() or any((new - target).norm() <= _COPY_ERROR * move.norm() for target in targets):
        return False
    # An older copy follows the weights' own path, which may be straight. A normalized weight may change in length.
    others = [old, *(later - sooner for sooner, later in pairwise(weights))]
    limit = min(_LARGEST_SINE, *(_sine(move, other) / _MARGIN for other in others))
    ways = [target - old for target in targets]
    return any(move.norm() < way.norm() and move @ way > 0 and _sine(move, way) < limit for way in ways)


def _sine(move: torch.Tensor, direction: torch.Tensor) -> float:
    """Of the angle between them."""
    if not direction.any():
        return 1.0
    across = move - direction * (move @ direction) / (direction @ direction)
    return max(float(across.norm() / move.norm()), _SMALLEST_SINE)
