"""Notices changes to the state that are made outside `apply`, which a replay would miss.

Copying or hashing every parameter would be exact, and as slow as a step. Four cheap checks cover each other instead.

| check | finds at once | misses |
| --- | --- | --- |
| version counters | any in-place operation | writes through `.data` or NumPy |
| identities and layouts | `module.weight = ...`, and `weight.data = ...` of another shape or type | other writes |
| a few elements of every parameter | writes to most elements, as an optimizer makes | sparse writes, such as a clamp |
| a window that moves over all parameters | nothing, but in time any change that recurs | a single sparse write |

Of the other parts of the state it compares every plain value, and a few elements of every array. Of the tensors in an
optimizer's `state` it compares only the identities and version counters.

Before long work between steps there is time for a checksum of every parameter. A version counter may then move, as it
does in `load_state_dict`, as long as the same bits are put back.
"""

import operator
import zlib
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from itertools import accumulate, pairwise
from typing import Any, NoReturn, Protocol

import numpy as np
import torch
from torch.amp.grad_scaler import GradScaler

from ... import _native
from ..._arrays.view import local_part
from ..._errors import changed_state
from .._attributes import Objects, Saved, first_difference
from .._program.modules import ModuleTree
from .._program.trees import leaves, orders
from .._state.extras import Extra
from .check import Check
from .leftovers import OF_A_BUFFER, Leftovers

_SAMPLED_ELEMENTS = 16
_WINDOW_ELEMENTS = 1 << 16
_EXTRA_STATE = ".get_extra_state()"
_FORM = operator.attrgetter("dtype", "shape")


class Parts(Protocol):
    """What is guarded besides the model and the scaler."""

    objects: Objects

    def jobs_extras(self) -> Mapping[str, Extra]: ...


class Guard(Check):
    def __init__(
        self,
        tree: ModuleTree,
        optimizers: Sequence[torch.optim.Optimizer],
        scaler: GradScaler | None,
        state: Parts,
        local_names: Container[str],
        leftovers: Leftovers,
        *,
        compares_weights: bool = True,
        is_hashed: bool = True,
    ) -> None:
        self._leftovers = leftovers
        self._compares_weights = compares_weights
        self._is_hashed = is_hashed
        """A DiLoCo worker's own model is not, so nothing else would see a sparse write to its extra state."""
        self._tree = tree
        self._optimizers = optimizers
        self._scaler = scaler
        self._state = state
        self._local_names = local_names
        self._array_names: list[str] = []
        self._sampled: dict[str, Any] = {}
        self._weights = _Views()
        self._others = _Views()
        self._windows: Iterator[tuple[str, int]] = iter(())
        self.remember()

    def remember(self) -> None:
        """Takes the present values for the job's."""
        self.is_suspended = False
        self._checksums: dict[str, int] = {}
        self._parameters = self._tree.current().parameters
        self._versions = _native.versions_of(self._parameters.values())
        self._settings = self._read_settings()
        self._objects = self._state.objects.save()
        arrays = self._objects.arrays
        if (names := list(arrays)) != self._array_names:
            self._array_names = names
            self._sampled = {name: None for name in names if "/state/" not in name or name.startswith("extra/")}
        self._sampled = {name: arrays[name] for name in self._sampled}
        self._counted = _Versions(arrays)
        self._part_values, tensors = self._read_parts()
        self._others.follow(tensors)
        self._part_samples = self._others.copy()
        self._follow_weights()
        self._samples = self._weights.copy()
        window = next(self._windows, None)
        self._window = None if window is None else (*window, self._read_window(*window))

    def lend(self) -> None:
        """Until `remember`, the loop may overwrite parameters in place, if it puts the same bits back."""
        for (name, parameter), version in zip(self._parameters.items(), self._versions, strict=True):
            if name not in self._checksums and parameter._version == version:
                self._checksums[name] = checksum(parameter)

    def end_loop(self) -> None:
        self.lend()

    def forget_versions(self) -> None:
        """For writes that `lend` came too late for. The samples still show most, and the state's hash shows any."""
        for index, (name, parameter) in enumerate(self._parameters.items()):
            if name not in self._checksums:
                self._versions[index] = parameter._version

    def suspend(self) -> None:
        """Until `remember`, changes are those of `apply`. If that is interrupted, the worker has left the job."""
        self.is_suspended = True

    def check(self) -> None:
        """Raises `UsageError` if it sees a change since `remember`."""
        if self.is_suspended:
            return
        if self._compares_weights:
            self._check_versions()
        self._check_places()
        _compare(self._read_settings(), self._settings)
        if self._compares_weights:
            _complain_of_any(self._weights.differing(self._samples))
        self._check_objects()
        values, tensors = self._read_parts()
        _compare(values, self._part_values)
        _complain_of_any(self._others.follow(tensors) or self._others.differing(self._part_samples))
        if self._compares_weights and self._window is not None:
            name, start, copied = self._window
            if not _is_same_window(self._read_window(name, start), copied):
                _complain(name)

    def changed_weights(self) -> set[str]:
        """The parameters that `check` would have complained of with `compares_weights`. Call it after that."""
        versions = zip(self._parameters, _native.versions_of(self._parameters.values()), self._versions, strict=True)
        return {name for name, now, before in versions if now != before}.union(self._weights.differing(self._samples))

    def has_changed(self, owner: str, parameters: Container[int]) -> bool:
        """Whether an optimizer's saved attributes, or the parameters with these identities, differ from before."""
        now = self._state.objects.save()
        if now.texts[owner] != self._objects.texts[owner]:
            return True
        replaced = [name for name, array in now.arrays.items() if array is not self._objects.arrays.get(name)]
        if any(name.startswith(f"{owner}/") for name in (*replaced, *self._counted.differing())):
            return True
        self._follow_weights()
        return any(id(self._parameters[name]) in parameters for name in self._weights.differing(self._samples))

    def _check_versions(self) -> None:
        if (versions := _native.versions_of(self._parameters.values())) == self._versions:
            return
        for (name, parameter), now, before in zip(self._parameters.items(), versions, self._versions, strict=True):
            if now != before and (name not in self._checksums or self._checksums[name] != checksum(parameter)):
                _complain(name)
        self._versions = versions

    def _check_places(self) -> None:
        """A parameter may move to other memory with its values, as in an LSTM's `flatten_parameters`."""
        if (parameters := self._tree.current().parameters) is not self._parameters:
            _compare(*({name: id(it) for name, it in each.items()} for each in (parameters, self._parameters)))
        _complain_of_any(self._follow_weights())

    def _follow_weights(self) -> list[str]:
        flats, reshaped = self._weights.flats, self._weights.follow(self._parameters)
        if self._weights.flats is not flats:
            self._windows = _windows(self._weights.flats)
        return reshaped

    def _check_objects(self) -> None:
        now = self._state.objects.save()
        changed = [name for name in self._counted.differing() if name not in self._sampled]
        if now is not self._objects:
            changed += filter(None, [first_difference(self._objects, now)])
            changed += _replaced(self._objects, now)
        for name in changed:
            for number, optimizer in enumerate(self._optimizers):
                if f"{name}/".startswith(f"{self._objects.paths.get(id(getattr(optimizer, 'state', None)))}/"):
                    _complain(f"the state of optimizer {number}")
            _complain(name)

    def _read_window(self, name: str, start: int) -> bytes | torch.Tensor:
        """Looked up each time, since `weight.data = backup` leaves borrowed values behind in the old memory."""
        window = self._weights.flats[name][start : start + _WINDOW_ELEMENTS]
        # The copy of a window on an accelerator stays there.
        return _bits([window]) if window.is_cpu else torch.cat([window]).view(torch.uint8)

    def _read_settings(self) -> dict[str, Any]:
        settings = {}
        for number, optimizer in enumerate(self._optimizers):
            for index, group in enumerate(optimizer.param_groups):
                for key, value in group.items():
                    name = f"{key!r} of group {index} of optimizer {number}"
                    if key in self._local_names:
                        continue
                    if key == "params":
                        settings[name] = repr(len(value))
                    elif isinstance(value, torch.Tensor):
                        settings[name] = repr(value.tolist())
                    elif isinstance(value, int | float | str | tuple | np.generic | None):
                        settings[name] = repr(value)
        return settings

    def _read_extra_states(self) -> dict[str, Any]:
        modules = self._tree.with_extra_state.items()
        with self._leftovers.hidden():
            return {(name or type(each).__name__) + _EXTRA_STATE: each.get_extra_state() for name, each in modules}

    def _read_parts(self) -> tuple[dict[str, object], dict[str, torch.Tensor]]:
        """The plain values and the tensors of all but the weights and the optimizers' `state`."""
        trees = self._sampled | self._read_extra_states()
        tensors: dict[str, torch.Tensor] = {}
        for name, part in self._state.jobs_extras().items():
            trees[name], own = part.read_quickly()
            tensors |= own
        values: dict[str, object] = {}
        if self._scaler is not None:
            # `unscale_` and `step` leave their mark only here. The gradients would be unscaled a second time.
            values["scaler"] = len(getattr(self._scaler, "_per_optimizer_states", ()))
            trees["scaler"] = self._scaler.state_dict()
        for part_name, tree in trees.items():
            is_whole = not self._is_hashed and part_name.endswith(_EXTRA_STATE)
            if is_whole:
                values |= orders(part_name, tree)
            for name, leaf in leaves(part_name, tree):
                if isinstance(leaf, torch.Tensor):
                    if leaf.layout == torch.strided:
                        tensors[name] = leaf
                        if is_whole and leaf.numel() > _SAMPLED_ELEMENTS:
                            values[name] = checksum(leaf)
                elif isinstance(leaf, np.ndarray):
                    values[name] = (leaf if is_whole else leaf.flat[:: leaf.size // _SAMPLED_ELEMENTS | 1]).tobytes()
                else:
                    values[name] = repr(leaf)
        return values, tensors


class _Versions:
    """The version counters of the tensors among some arrays."""

    def __init__(self, arrays: dict[str, Any]) -> None:
        if set(map(type, arrays.values())) - {torch.Tensor}:
            arrays = {name: each for name, each in arrays.items() if isinstance(each, torch.Tensor)}
        self._tensors = arrays
        self._versions = _native.versions_of(arrays.values())

    def differing(self) -> list[str]:
        if (versions := _native.versions_of(self._tensors.values())) == self._versions:
            return []
        return [name for name, *pair in zip(self._tensors, versions, self._versions, strict=True) if pair[0] != pair[1]]


class _Views:
    """Views of a few elements of each tensor. Those of one device and type are compared in one operation."""

    def __init__(self) -> None:
        self._names: list[str] = []
        self._layouts: int | None = None
        self._addresses: list[int] = []
        self._forms: list[object] = []
        self.flats: dict[str, torch.Tensor] = {}
        self._groups: list[dict[str, torch.Tensor]] = []

    def follow(self, tensors: Mapping[str, torch.Tensor]) -> list[str]:
        """Makes new views if any tensor lies elsewhere now. Returns those that are new, gone or of another form."""
        names, layouts, self._layouts = list(tensors), self._layouts, _native.hash_of_layouts(tensors.values())
        if layouts is not None and (names, layouts) == (self._names, self._layouts):
            return []
        tensors = {name: local_part(tensor) for name, tensor in tensors.items()}
        addresses = list(map(torch.Tensor.data_ptr, tensors.values()))
        strides = map(torch.Tensor.stride, tensors.values())
        forms: list[object] = list(zip(map(_FORM, tensors.values()), strides, strict=True))
        if (names, addresses, forms) == (self._names, self._addresses, self._forms):
            return []
        odd = set(zip(names, forms, strict=True)) ^ set(zip(self._names, self._forms, strict=True))
        moved = [name for name, flat in self.flats.items() if name in tensors and tensors[name].device != flat.device]
        self._names, self._addresses, self._forms = names, addresses, forms
        self.flats = {name: _flat(tensor) for name, tensor in tensors.items() if tensor.numel()}
        groups: dict[object, dict[str, torch.Tensor]] = defaultdict(dict)
        for name, flat in self.flats.items():
            groups[flat.device, flat.dtype][name] = _sample(flat)
        self._groups = list(groups.values())
        return sorted(name for name, _ in odd) + moved

    def copy(self) -> list[bytes | torch.Tensor]:
        """That of an accelerator's elements stays there, so it waits for nothing."""
        groups = (list(views.values()) for views in self._groups)
        return [_bits(views) if views[0].is_cpu else torch.cat(views).view(torch.uint8) for views in groups]

    def differing(self, copies: list[bytes | torch.Tensor]) -> list[str]:
        """The tensors whose elements are not those of an earlier `copy`."""
        names = []
        for views, *pair in zip(self._groups, self.copy(), copies, strict=True):
            if not _is_same_window(*pair):
                now, copy = (it if isinstance(it, bytes) else _bits([it]) for it in pair)
                spans = pairwise(accumulate((view.nbytes for view in views.values()), initial=0))
                names += [name for name, (a, b) in zip(views, spans, strict=True) if now[a:b] != copy[a:b]]
        return names


def _replaced(before: Saved, now: Saved) -> list[str]:
    """The state of a generator is a new array each time, and so may be a NumPy scalar."""
    new = {name: array for name, array in now.arrays.items() if array is not before.arrays.get(name, array)}
    return [name for name, array in new.items() if not _is_equal(array, before.arrays[name])]


def _is_equal(one: Any, other: Any) -> bool:
    if isinstance(one, torch.Tensor) and isinstance(other, torch.Tensor):
        return (one.dtype, one.device) == (other.dtype, other.device) and torch.equal(
            local_part(one), local_part(other)
        )
    return type(one) is type(other) and np.asarray(one).tobytes() == np.asarray(other).tobytes()


def _is_same_window(one: bytes | torch.Tensor, other: bytes | torch.Tensor) -> bool:
    return one == other if isinstance(one, bytes) and isinstance(other, bytes) else _is_equal(one, other)


def _compare(now: Mapping[str, object], before: Mapping[str, object]) -> None:
    if now != before:
        _complain(min(name for name, _ in now.items() ^ before.items()))


def _complain_of_any(names: Sequence[str]) -> None:
    if names:
        _complain(names[0])


def _sample(flat: torch.Tensor) -> torch.Tensor:
    # An odd stride, so that the samples of a matrix don't all fall in one column.
    return flat[:: len(flat) // _SAMPLED_ELEMENTS | 1]


def _flat(parameter: torch.Tensor) -> torch.Tensor:
    """A view of the elements in the order of their addresses. Of a parameter with gaps, only one row."""
    tensor = parameter.detach()
    tensor = tensor.permute(sorted(range(tensor.dim()), key=tensor.stride, reverse=True))
    while not tensor.is_contiguous() and tensor.dim() > 1:
        tensor = tensor[0]
    return tensor.view(-1)


def _windows(flats: dict[str, torch.Tensor]) -> Iterator[tuple[str, int]]:
    """The parameter and the first element of each, in an endless cycle."""
    while flats:
        for name, flat in flats.items():
            for start in range(0, len(flat), _WINDOW_ELEMENTS):
                yield name, start


def _bits(views: list[torch.Tensor]) -> bytes:
    """A copy as bytes, in which a NaN equals itself."""
    return _native.elements_of(views) or torch.cat(views).view(torch.uint8).numpy(force=True).tobytes()


def checksum(parameter: torch.Tensor) -> int:
    return zlib.crc32(local_part(parameter).detach().contiguous().view(-1).view(torch.uint8).numpy(force=True).data)


def _complain(name: str) -> NoReturn:
    module, is_extra_state, keys = name.partition(_EXTRA_STATE)
    if is_extra_state:
        raise changed_state(
            f"the extra state {module}{keys.replace('/', '.')} was changed outside commit() or advance(), where it is "
            "not saved\nhint: change it in on_apply=, or make it a buffer. If every step sets it before using it, "
            "set an attribute that get_extra_state() leaves out"
        )
    raise changed_state(
        f"{name} was changed outside commit() or advance(), where a worker that catches up would miss it\n"
        "hint: give every optimizer and scheduler to join(), as lists if there are several, take their step() and the "
        "scaler's unscale_() out of the loop, and move other changes to on_apply=. What on_apply keeps from step to "
        "step, such as a scheduler for epochs, must be in extra_state="
        + (f". {OF_A_BUFFER}" if name.startswith("extra/") else "")
    )
