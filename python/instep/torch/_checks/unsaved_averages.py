"""Notices an average of the weights that the loop updates, and that would begin again on every restart.

Such an average is a tensor with a parameter's shape that mixes its old value with that parameter, again and again
(`is_average.py`). A few elements of one parameter are compared in each of the model's largest parts. An average may
cover any other, so a process also surveys all parameters in its first steps, and watches those that seem to have one.
Of a vector as long as all parameters together, those at that parameter's place are. A NumPy array counts as a tensor.
An average of a sharded parameter may have this process's rows, or all of them.

An average that `apply` updates is left to `instep._checks.outside`, which knows whether it is saved.
"""

import contextlib
import weakref
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache
from itertools import chain, compress, product, takewhile
from operator import not_
from typing import Any, NamedTuple

import numpy as np
import torch

from ... import _native
from ..._arrays.tensors import Array
from ..._arrays.view import View, local_part
from ..._errors import changed_state
from .._program.optimizers import parameters_of
from .._program.search import PLAIN_TENSORS, Found, Reference, Search
from .check import Check, Taken
from .is_average import has_moved_to, is_averaging, may_any_be_averaging

_SAMPLED_ELEMENTS = 64
_FEWEST_ELEMENTS = 8
"""Shorter vectors may be parallel by chance."""
_MOVES_NEEDED = 2
_MOST_SEARCHES = 4
"""One search is needed after each step that has replaced the average.

Tensors and NumPy arrays have so many each, or a copy that is logged in every step would leave none for an average.
"""
_FIRST_SEARCHES = 16
"""A process searches after each of its first steps. That is when it makes an average whose start it has missed."""
_SEARCH_PERIOD = 32
"""An average may be made at any step."""
_EARLY_REVIEWS = 16, 128
_REVIEW_PERIOD = 1024
"""After these steps, what seemed to be harmless is looked at again, since it may have been only nearly so."""
_NUMPY_TYPES = frozenset(map(np.dtype, ["f2", "f4", "f8"]))
_MOST_ARRAYS = 32
"""The records of a data set may have the parameter's shape, and each watched array costs time in every step."""
_MOST_PARTS = 3
_MOST_WATCHED = 8
_MOST_SURVEYED = 8
"""So many tensors for each parameter. Any more of its shape are taken for the records of a data set."""

_Candidate = torch.Tensor | Array
_ByShape = Mapping[tuple[int, ...], list[Any]]
_ARRAYS = frozenset(map(id, [np.ndarray, *PLAIN_TENSORS]))
"""By address, since a class need not be hashable."""


class _Watched(NamedTuple):
    """A tensor that may be an average."""

    tensor: Reference
    sample: Array
    is_numpy: bool
    moves: int = 0
    """How often it, or a tensor that it has replaced, has moved as an average does."""
    in_state: Sequence[Array] = ()
    """Samples of the state's tensors of its shape, at its last such move."""
    is_harmless: bool = False
    """`apply` moves it, or it is a copy of a part of the state."""


class _Listings(NamedTuple):
    """What the parameters share after one step. Each is worked out at most once, and only if it is needed."""

    version: Callable[[], object]
    """It stays equal while the tensors and arrays of the parameters' shapes have the same memory.

    A search then finds the same, unless a tensor that it has found was freed, and another has taken its memory.
    """
    others: Callable[[], _ByShape]
    """The usable tensors that are neither a parameter nor an optimizer's. Most programs have few or none."""
    arrays: Callable[[], list[tuple[Array, Reference]]]
    trained: Callable[[], _ByShape]
    state: Callable[[], list[object]]


class Averages(Check):
    def __init__(
        self,
        model: torch.nn.Module,
        parameters: Mapping[str, torch.nn.Parameter],
        optimizer: torch.optim.Optimizer,
        read_state: Callable[[], object],
        search: Search | None = None,
    ) -> None:
        self._everything: list[torch.Tensor] = list(model.parameters())
        self._read_state = read_state
        views = [View.of(each, "") for each in self._everything]
        shapes = Counter(each.local.shape for each in views)
        usable = {
            name: local
            for name, parameter in parameters.items()
            if parameter.requires_grad and (local := local_part(parameter)).numel() >= _FEWEST_ELEMENTS
            if _is_usable(local)
        }
        by_part: dict[str, str] = {}
        sizes = Counter[str]()
        for name in sorted(usable, key=lambda name: (shapes[usable[name].shape], -usable[name].dim())):
            part = name.removeprefix("_orig_mod.").partition(".")[0]
            by_part.setdefault(part, name)
            sizes[part] += usable[name].numel()
        parts = dict.fromkeys([*list(by_part)[:1], *(part for part, _ in sizes.most_common(_MOST_PARTS))])
        self._parameters = [_AveragesOf(by_part[part], usable[by_part[part]], self._everything) for part in parts]
        rows = {it.shape: _slice(it.rows) for it in views if it.rows and it.shape != it.local.shape}
        self._shapes = {shape for each in self._parameters for shape in each.places}
        self._shapes |= {it.shape for it in usable.values()} | rows.keys()
        self._survey = _Survey({name: it for name, it in usable.items() if name not in map(by_part.get, parts)}, rows)
        self.search = search or Search(optimizer, self._shapes)

    def begin_loop(self) -> None:
        listings = self._listings()
        for each in self._parameters:
            each.begin_loop(listings)

    def after_step(self, step: Taken) -> None:
        """Raises `UsageError` once the loop has moved a tensor as it would an average."""
        listings = self._listings()
        for each in self._parameters:
            each.check(step.number, listings)
        if len(self._parameters) < _MOST_WATCHED and (suspect := self._survey.take_suspect(listings)):
            self._parameters.append(_AveragesOf(*suspect, self._everything))
            self._parameters[-1].begin_loop(listings)

    @contextlib.contextmanager
    def applying(self) -> Iterator[None]:
        """Clears the suspects that change in this block."""
        before = [each.sample_suspects() for each in self._parameters]
        yield
        for each, samples in zip(self._parameters, before, strict=True):
            each.clear_suspects(samples)

    def _listings(self) -> _Listings:
        found = cache(self.search.find)
        trained = cache(lambda: self._trained(found()))
        arrays = cache(lambda: self.search.numpy_arrays(found()))
        return _Listings(
            version=cache(lambda: _version_of(found().tensors, [array for array, _ in arrays()])),
            others=cache(lambda: _by_shape(list(filter(_is_usable, _without(found().tensors, trained()))))),
            arrays=arrays,
            trained=cache(lambda: {at: it for at, it in _by_shape(trained()).items() if at in self._shapes}),
            state=cache(lambda: _arrays_in([self._read_state()])),
        )

    def _trained(self, found: Found) -> list[Any]:
        """The parameters and the state of every optimizer in the process."""
        trained: list[object] = list(self._everything)
        for optimizer in found.optimizers:
            if vars(optimizer).keys() >= {"param_groups", "state"}:
                trained += [*parameters_of(optimizer), *optimizer.state.values()]
        return [each for each in _arrays_in(trained) if id(type(each)) in _ARRAYS]


class _Survey:
    """Finds a parameter that seems to have an average. A tensor is compared with the one that it is most like."""

    def __init__(self, parameters: Mapping[str, torch.Tensor], rows: Mapping[tuple[int, ...], slice]) -> None:
        """`rows` are this process's, by the whole shapes of sharded parameters."""
        self._rows = rows
        self._parameters = dict(parameters)
        self._names: dict[tuple[int, ...], list[str]] = {}
        for name, parameter in parameters.items():
            self._names.setdefault(parameter.shape, []).append(name)
        self._looks = 0
        self._version: object = None
        self._known: set[int] = set()
        self._tensors: list[Reference] = []
        """As of that version of the listings: the addresses of what is saved or trained, and all other tensors."""
        self._weights: dict[str, list[Array]] = {}
        self._alike: dict[str, list[Array]] = {}
        """By parameter, samples of the tensors that were most like it at the last look."""

    def take_suspect(self, listings: _Listings) -> tuple[str, torch.Tensor] | None:
        self._looks += 1
        if self._looks > _FIRST_SEARCHES or not self._parameters:
            return None
        earlier, self._alike = self._alike, {}
        for shape, tensors in self._unsaved(listings).items():
            self._look(shape, tensors)
        for name, samples in self._alike.items():
            olds = {it.tobytes(): it for it in earlier.get(name, ())}
            news = {it.tobytes(): it for it in samples}
            pairs = product(olds.keys() - news.keys(), news.keys() - olds.keys())
            if any(is_averaging(olds[old], news[new], self._weights[name]) for old, new in pairs):
                return name, self._parameters.pop(name)
        return None

    def _unsaved(self, listings: _Listings) -> _ByShape:
        arrays = _as_tensors([array for array, _ in listings.arrays()])
        if self._version != listings.version() or any(reference() is None for reference in self._tensors):
            self._version, others = listings.version(), list(chain(*listings.others().values()))
            saved = [*chain(*listings.trained().values()), *listings.state()] if others or listings.arrays() else []
            self._known = _addresses(saved)
            self._tensors = [weakref.ref(each) for each in others if each.data_ptr() not in self._known]
        tensors = [it for reference in self._tensors if (it := reference()) is not None]
        tensors += [each for each in arrays if each.data_ptr() not in self._known]
        return _by_shape(tensors + [it.detach()[self._rows[it.shape]] for it in tensors if it.shape in self._rows])

    @np.errstate(all="ignore")
    def _look(self, shape: tuple[int, ...], tensors: list[torch.Tensor]) -> None:
        names = [name for name in self._names.get(shape, ()) if name in self._parameters]
        if not names:
            return
        weights = _sample([self._parameters[name] for name in names])
        for name, sample in zip(names, weights, strict=True):
            self._weights[name] = [*self._weights.get(name, [sample] * 3)[1:], sample]
        samples = _sample(tensors[: _MOST_SURVEYED * len(names) + _MOST_ARRAYS])
        likeness = np.nan_to_num(np.array(samples) @ np.array(weights).T / np.linalg.norm(weights, axis=1))
        for sample, nearest in zip(samples, likeness.argmax(axis=1), strict=True):
            if len(alike := self._alike.setdefault(names[nearest], [])) < _MOST_SURVEYED:
                alike.append(sample)


class _AveragesOf:
    """Looks for averages of one parameter."""

    def __init__(self, name: str, parameter: torch.Tensor, everything: Sequence[torch.Tensor]) -> None:
        self._name = name
        self._parameter = parameter
        self.places = _places(parameter, everything)
        self._shape, self._stride = tuple(parameter.shape), _stride(parameter)
        self._checks = 0
        self._version: object = None
        """That of the listings at the last of the first searches."""
        self._searches = Counter[bool]()
        """Since the last regular one, by whether they were for NumPy arrays."""
        self._watched: list[_Watched] = []
        self._weights: list[Array] = []
        """Samples of the parameter at the last three looks."""

    def begin_loop(self, listings: _Listings) -> None:
        self._weights = self._samples([self._parameter]) * 3
        if not self._searches:
            self._look(self._search(listings, {False, True}), {}, [], listings)

    def check(self, step: int, listings: _Listings) -> None:
        self._checks += 1
        self._weights = [*self._weights[1:], *self._samples([self._parameter])]
        if step in _EARLY_REVIEWS or step % _REVIEW_PERIOD == 0:
            self._watched = [each._replace(is_harmless=False) for each in self._watched]
        is_due = step % _SEARCH_PERIOD == 0
        if self._checks <= _FIRST_SEARCHES:
            is_due |= self._version != listings.version() or any(each.tensor() is None for each in self._watched)
            self._version = listings.version()
        if is_due or not self._follow_together():
            self._look_again(listings, is_due=is_due)
        if any(each.moves >= _MOVES_NEEDED for each in self._watched):
            raise changed_state(
                f"the program keeps an average of {self._name} that is not in the state, so it would begin again on "
                "every worker that joins or is restarted\n"
                "hint: pass it to join() in extra_state=, and update it in on_apply=. The job then goes on, and saves "
                "the average from its next step"
            )

    def _follow_together(self) -> bool:
        """Does what `_look_again` would, unless a tensor is gone or may be an average. Returns whether it has.

        A copy of the model may have hundreds of tensors of this shape.
        """
        if not self._watched:
            return True
        joined = _native.samples_of([each.tensor() for each in self._watched], self._shape, self._stride)
        if joined is None:
            return False
        old, new = np.array([each.sample for each in self._watched]), joined.reshape(len(self._watched), -1)
        moved = np.flatnonzero((old.view(np.uint64) != new.view(np.uint64)).any(axis=1))
        if len(moved) and may_any_be_averaging(old[moved], new[moved], self._weights):
            return False
        for index in moved.tolist():
            before = self._watched[index]
            self._watched[index] = _Watched(before.tensor, new[index], is_numpy=False, is_harmless=before.is_harmless)
        return True

    def _look_again(self, listings: _Listings, *, is_due: bool) -> None:
        alive = [(each.tensor(), each) for each in self._watched]
        replaced = [each for tensor, each in alive if tensor is None]
        earlier = {id(tensor): each for tensor, each in alive if tensor is not None}
        tensors = {id(it): (it, each.tensor) for it, each in alive if it is not None and self._has_part(it)}
        if is_due:
            self._searches.clear()
        wanted = {False, True} if is_due else {each.is_numpy for each in replaced}
        if wanted := {is_numpy for is_numpy in wanted if self._searches[is_numpy] < _MOST_SEARCHES}:
            tensors |= self._search(listings, wanted)
        self._look(tensors, earlier, replaced, listings)

    def sample_suspects(self) -> dict[int, Array]:
        """Of the tensors that have moved once, by their positions among the watched."""
        suspects = {index: each.tensor() for index, each in enumerate(self._watched) if each.moves}
        suspects = {index: it for index, it in suspects.items() if it is not None and self._has_part(it)}
        return dict(zip(suspects, self._samples(list(suspects.values())), strict=True))

    def clear_suspects(self, before: dict[int, Array]) -> None:
        after = self.sample_suspects() if before else {}
        for index, sample in before.items():
            if index not in after or after[index].tobytes() != sample.tobytes():
                self._watched[index] = self._watched[index]._replace(moves=0, is_harmless=True)

    def _look(
        self,
        tensors: dict[int, tuple[_Candidate, Reference]],
        earlier: dict[int, _Watched],
        replaced: list[_Watched],
        listings: _Listings,
    ) -> None:
        samples = self._samples([tensor for tensor, _ in tensors.values()])
        self._watched = []
        for (tensor, reference), sample in zip(tensors.values(), samples, strict=True):
            now = _Watched(reference, sample, isinstance(tensor, np.ndarray))
            olds = [earlier[id(tensor)]] if id(tensor) in earlier else replaced
            self._watched.append(self._follow(tensor, now, olds, listings))

    def _follow(self, tensor: _Candidate, now: _Watched, earlier: list[_Watched], listings: _Listings) -> _Watched:
        """`earlier` has the tensor at the last look, or those that it may have replaced."""
        for old in earlier:
            if old.sample.tobytes() == now.sample.tobytes():
                return old._replace(tensor=now.tensor, is_numpy=now.is_numpy)
        for old in earlier:
            if old.is_harmless and old.tensor is now.tensor:
                return now._replace(is_harmless=True)
            if is_averaging(old.sample, now.sample, self._weights):
                if old.is_harmless:
                    return now._replace(is_harmless=True)
                dtype = self._part(tensor).dtype
                in_state = self._samples([self._part(each).to(dtype) for each in self._alike_in(listings.state())])
                # A copy of a saved average, such as a teacher, may be one step behind it.
                if any(has_moved_to(each, old.sample, now.sample) for each in (*in_state, *old.in_state)):
                    return now._replace(is_harmless=True)
                return now._replace(moves=old.moves + 1, in_state=in_state)
        return now

    def _search(self, listings: _Listings, for_numpy: set[bool]) -> dict[int, tuple[_Candidate, Reference]]:
        """The tensors that may have an average of the parameter, but for the memory of the model and of optimizers."""
        self._searches.update(for_numpy)

        @cache
        def excluded() -> set[int]:
            trained = chain(*(listings.trained().get(shape, ()) for shape in self.places))
            return {self._part(each).data_ptr() for each in trained if self._has_part(each)}

        def is_candidate(tensor: _Candidate) -> bool:
            return self._has_part(tensor) and self._part(tensor).data_ptr() not in excluded()

        arrays = [each for each in listings.arrays() if is_candidate(each[0])] if True in for_numpy else []
        others = chain(*(listings.others().get(shape, ()) for shape in self.places))
        tensors: list[tuple[Any, Reference]] = [(it, weakref.ref(it)) for it in filter(is_candidate, others)]
        return {id(each[0]): each for each in (*tensors, *arrays[:_MOST_ARRAYS])}

    def _alike_in(self, values: list[object]) -> list[_Candidate]:
        arrays = [np.array(it) for it in values if isinstance(it, np.ndarray) and it.shape in self.places]
        candidates: list[_Candidate] = [*arrays, *(it for it in values if isinstance(it, torch.Tensor))]
        return list(filter(self._has_part, candidates))

    def _has_part(self, tensor: _Candidate) -> bool:
        if isinstance(tensor, np.ndarray):
            # Memory that an array has borrowed may be gone.
            return tensor.shape in self.places and tensor.flags.owndata and fits_a_tensor(tensor)
        return not tensor.is_nested and tensor.shape in self.places and _is_usable(tensor)

    def _part(self, candidate: _Candidate) -> torch.Tensor:
        """The elements that stand for the parameter."""
        tensor = torch.from_numpy(candidate) if isinstance(candidate, np.ndarray) else candidate
        place = self.places.get(tensor.shape)
        return tensor if place is None else tensor.detach()[place]

    def _samples(self, candidates: Sequence[_Candidate]) -> list[Array]:
        return _sample(list(map(self._part, candidates)))


def _version_of(tensors: list[torch.Tensor], arrays: list[Array]) -> object:
    """It equals no other if the native module doesn't know all of the tensors."""
    layouts = _native.hash_of_layouts(tensors)
    return object() if layouts is None else (layouts, [(id(each), _native.addresses_of(each)) for each in arrays])


def _arrays_in(values: list[Any]) -> list[Any]:
    """The local parts of the tensors, and the NumPy arrays, at any depth. It uses the list up."""
    found = []
    for each in values:
        if id(type(each)) in _ARRAYS:
            found.append(each)
        elif isinstance(each, dict | list | tuple):
            values += each.values() if isinstance(each, dict) else each
        elif isinstance(each, torch.Tensor | np.ndarray):
            found.append(local_part(each))
    return found


def _without(values: list[Any], unwanted: list[Any]) -> Iterator[Any]:
    return compress(values, map(not_, map(set(map(id, unwanted)).__contains__, map(id, values))))


def _by_shape(arrays: list[Any]) -> _ByShape:
    found = defaultdict(list)
    for each in arrays:
        found[each.shape].append(each)
    return found


def _addresses(values: list[Any]) -> set[int]:
    """Where the arrays and the plain tensors begin."""
    found = {each.data_ptr() for each in _as_tensors([each for each in values if type(each) is np.ndarray])}
    for each in values:
        if type(each) in PLAIN_TENSORS:
            # A sparse tensor has no address, and neither has one that is left over from `torch.func`.
            try:
                found.add(each.data_ptr())
            except RuntimeError:
                continue
    return found


def _stride(parameter: torch.Tensor) -> int:
    return parameter.numel() // _SAMPLED_ELEMENTS | 1


def _sample(tensors: Sequence[torch.Tensor]) -> list[Array]:
    """The same elements of tensors of one shape, whatever their strides. Those of a device are fetched together."""
    if not tensors:
        return []
    first = tensors[0]
    if (joined := _native.samples_of(tensors, tuple(first.shape), _stride(first))) is not None:
        return list(joined.reshape(len(tensors), -1))
    samples: dict[int, Array] = {}
    for device in {tensor.device for tensor in tensors}:
        positions = torch.arange(0, first.numel(), _stride(first), device="cpu").to(device)
        taken = {index: it.detach().take(positions) for index, it in enumerate(tensors) if it.device == device}
        samples |= zip(taken, torch.stack(list(taken.values())).cpu().double().numpy(), strict=True)
    return [samples[index] for index in range(len(tensors))]


def _as_tensors(values: Sequence[object]) -> list[torch.Tensor]:
    """Those that can be sampled."""
    arrays = [it for it in values if type(it) is np.ndarray and it.flags.owndata and fits_a_tensor(it)]
    tensors = [it for it in values if isinstance(it, torch.Tensor) and type(it) in PLAIN_TENSORS and _is_usable(it)]
    return [*tensors, *map(torch.from_numpy, arrays)]


def fits_a_tensor(array: Array) -> bool:
    if array.dtype not in _NUMPY_TYPES or not array.flags.writeable:
        return False
    return all(stride > 0 and stride % array.itemsize == 0 for stride in array.strides)


def _places(parameter: torch.Tensor, everything: Sequence[torch.Tensor]) -> dict[tuple[int, ...], slice | None]:
    """The shapes that an average may have. For each that has more than the local part, where that is in it."""
    places: dict[tuple[int, ...], slice | None] = {}
    whole = next((each for each in everything if local_part(each) is parameter), parameter)
    view = View.of(whole, "")
    for listed in everything, [each for each in everything if each.requires_grad or not whole.requires_grad]:
        count = len(list(takewhile(lambda each: each is not whole, listed)))
        for tensors, first in (listed, view.elements.start), (list(map(local_part, listed)), 0):
            start = first + sum(each.numel() for each in tensors[:count])
            places[(sum(each.numel() for each in tensors),)] = slice(start, start + parameter.numel())
    return places | ({view.shape: _slice(view.rows)} if view.rows else {}) | {parameter.shape: None}


def _slice(rows: range) -> slice:
    return slice(rows.start, rows.stop)


def _is_usable(tensor: torch.Tensor) -> bool:
    is_dense = tensor.layout == torch.strided and not tensor.is_meta and not tensor.is_nested
    # The 8-bit types are too coarse for an average, and lack most operations.
    is_fine = tensor.is_floating_point() and tensor.itemsize > 1
    return is_dense and is_fine and _has_memory(tensor)


def _has_memory(tensor: torch.Tensor) -> bool:
    """One that is left over from `torch.func` has none, and a sharding library may have freed another's."""
    try:
        return tensor.untyped_storage().data_ptr() != 0
    except RuntimeError:
        return False
