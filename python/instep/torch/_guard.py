"""Notices changes to the state that are made outside `apply`, which a replay would miss.

Copying or hashing every parameter would be exact, and as slow as a step. Four cheap checks cover each other instead.

| check | finds at once | misses |
| --- | --- | --- |
| version counters | any in-place operation | writes through `.data` or NumPy |
| identities and layouts | `module.weight = ...`, and `weight.data = ...` of another shape or type | other writes |
| a few elements of every parameter | writes to most elements, as an optimizer makes | sparse writes, such as a clamp |
| a window that moves over all parameters | nothing, but in time any change that recurs | a single sparse write |

Of an optimizer, it compares the settings, and the identities and version counters of its tensors. Of the schedulers,
the scaler and the extra state, it compares every plain value and a few elements of every array.

Before long work between steps there is time for a checksum of every parameter. A version counter may then move, as it
does in `load_state_dict`, as long as the same bits are put back.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, NoReturn

import numpy as np
import torch
from torch.amp.grad_scaler import GradScaler

from .._errors import changed_state
from .._replica import Stateful

_SAMPLED_ELEMENTS = 16
_WINDOW_ELEMENTS = 1 << 16


class _Place(NamedTuple):
    kind: tuple[object, ...]
    """The parameter's identity, type and layout."""
    address: int


class Guard:
    def __init__(
        self, model: torch.nn.Module, optimizers: Sequence[torch.optim.Optimizer], parts: Mapping[str, Stateful]
    ) -> None:
        self._parts = parts
        self._with_extra_state = {
            name: module
            for name, module in model.named_modules()
            if type(module).get_extra_state is not torch.nn.Module.get_extra_state
        }
        self._model = model
        self._optimizers = optimizers
        self._places: dict[str, _Place] | None = None
        self._windows: Iterator[tuple[str, int]] = iter(())
        self.remember()

    def remember(self) -> None:
        """Takes the present values for the job's."""
        self.is_suspended = False
        self._checksums: dict[str, int] = {}
        self._parameters = dict(self._model.named_parameters())
        self._versions = [parameter._version for parameter in self._parameters.values()]
        self._settings = self._read_settings()
        self._optimizer_states = self._read_optimizer_states()
        self._part_values, samples = self._read_parts()
        self._part_samples = _Samples(samples)
        if (places := self._read_places()) != self._places:
            self._places = places
            self._make_views()
        self._samples = _Samples(self._sample_views)
        window = next(self._windows, None)
        self._window = None if window is None else (*window, self._read_window(*window))

    def lend(self) -> None:
        """Until `remember`, the loop may overwrite parameters in place, if it puts the same bits back."""
        for (name, parameter), version in zip(self._parameters.items(), self._versions, strict=True):
            if name not in self._checksums and parameter._version == version:
                self._checksums[name] = _checksum(parameter)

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
        for index, (name, parameter) in enumerate(self._parameters.items()):
            if parameter._version != self._versions[index]:
                if name not in self._checksums or self._checksums[name] != _checksum(parameter):
                    _complain(name)
                self._versions[index] = parameter._version
        self._follow_moves()
        _compare(self._read_settings(), self._settings)
        self._samples.compare(self._sample_views)
        _compare(self._read_optimizer_states(), self._optimizer_states)
        values, samples = self._read_parts()
        _compare(values, self._part_values)
        self._part_samples.compare(samples)
        if self._window is not None:
            name, start, copied = self._window
            if not torch.equal(self._read_window(name, start), copied):
                _complain(name)

    def _read_window(self, name: str, start: int) -> torch.Tensor:
        """Looked up each time, since `weight.data = backup` leaves borrowed values behind in the old memory."""
        return _bits([self._flats[name][start : start + _WINDOW_ELEMENTS]])

    def _follow_moves(self) -> None:
        """A parameter may move to other memory with its values, as in an LSTM's `flatten_parameters`."""
        places, before = self._read_places(), self._places or {}
        if places != before:
            _compare(*({name: place.kind for name, place in each.items()} for each in (places, before)))
            self._places = places
            self._make_views()

    def _read_places(self) -> dict[str, _Place]:
        return {
            name: _Place((id(each), each.dtype, each.shape, each.stride(), each.device), each.data_ptr())
            for name, each in self._model.named_parameters()
        }

    def _read_settings(self) -> dict[str, Any]:
        settings = {}
        for number, optimizer in enumerate(self._optimizers):
            for index, group in enumerate(optimizer.param_groups):
                for key, value in group.items():
                    name = f"{key!r} of group {index} of optimizer {number}"
                    if key == "params":
                        settings[name] = repr(len(value))
                    elif isinstance(value, torch.Tensor):
                        settings[name] = repr(value.tolist())
                    elif isinstance(value, int | float | str | tuple | list | np.generic | np.ndarray | None):
                        settings[name] = repr(value)
        return settings

    def _read_optimizer_states(self) -> dict[str, tuple[object, ...]]:
        def describe(value: object) -> object:
            if isinstance(value, torch.Tensor):
                return id(value), value._version
            return repr(value) if isinstance(value, int | float) else id(value)

        return {
            f"the state of optimizer {number}": tuple(
                describe(value) for entry in optimizer.state.values() for value in _values_of(entry)
            )
            for number, optimizer in enumerate(self._optimizers)
        }

    def _read_parts(self) -> tuple[dict[str, object], dict[str, torch.Tensor]]:
        """Their plain values, and views of a few elements of their tensors. `state_dict` may copy those."""
        values: dict[str, object] = {}
        samples = {}
        trees = {f"{name}.get_extra_state()": each.get_extra_state() for name, each in self._with_extra_state.items()}
        for part_name, part in self._parts.items():
            if isinstance(part, GradScaler):
                # `unscale_` and `step` leave their mark only here. The gradients would be unscaled a second time.
                values[part_name] = len(getattr(part, "_per_optimizer_states", ()))
            trees[part_name] = part.state_dict()
        for part_name, tree in trees.items():
            for name, leaf in leaves(part_name, tree):
                if isinstance(leaf, torch.Tensor):
                    values[name] = leaf.dtype, leaf.shape, leaf.device
                    if leaf.numel() and leaf.layout == torch.strided:
                        samples[name] = _sample(_flat(leaf))
                elif isinstance(leaf, np.ndarray):
                    values[name] = leaf.flat[:: leaf.size // _SAMPLED_ELEMENTS | 1].tobytes()
                else:
                    values[name] = repr(leaf)
        return values, samples

    def _make_views(self) -> None:
        self._flats = {name: _flat(parameter) for name, parameter in self._parameters.items() if parameter.numel()}
        self._sample_views = {name: _sample(flat) for name, flat in self._flats.items()}
        self._windows = _windows(self._flats)


class _Samples:
    """Copies of small tensors. Those of one device and type are compared in one operation."""

    def __init__(self, views: dict[str, torch.Tensor]) -> None:
        self._groups: dict[object, list[str]] = defaultdict(list)
        for name, view in views.items():
            self._groups[view.device, view.dtype].append(name)
        self._copies = [_bits([views[name] for name in names]) for names in self._groups.values()]

    def compare(self, views: dict[str, torch.Tensor]) -> None:
        for names, copy in zip(self._groups.values(), self._copies, strict=True):
            if not torch.equal(_bits([views[name] for name in names]), copy):
                for name, piece in zip(names, torch.split(copy, [views[name].nbytes for name in names]), strict=True):
                    if not torch.equal(_bits([views[name]]), piece):
                        _complain(name)


def _compare(now: Mapping[str, object], before: Mapping[str, object]) -> None:
    if now != before:
        _complain(min(name for name, _ in now.items() ^ before.items()))


def _values_of(entry: object) -> Iterable[object]:
    return entry.values() if isinstance(entry, dict) else [entry]


def leaves(name: str, tree: object) -> Iterator[tuple[str, object]]:
    if isinstance(tree, dict | list | tuple):
        for key, value in tree.items() if isinstance(tree, dict) else enumerate(tree):
            yield from leaves(f"{name}/{key}", value)
    else:
        yield name, tree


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


def _bits(views: list[torch.Tensor]) -> torch.Tensor:
    """A copy as bytes, in which a NaN equals itself."""
    return torch.cat(views).view(torch.uint8)


def _checksum(parameter: torch.Tensor) -> int:
    return zlib.crc32(parameter.detach().contiguous().view(-1).view(torch.uint8).numpy(force=True).data)


def _complain(name: str) -> NoReturn:
    raise changed_state(
        f"{name} was changed outside commit() or advance(), where a worker that catches up would miss it\n"
        "hint: give every optimizer and scheduler to join(), as lists if there are several, take their step() and the "
        "scaler's unscale_() out of the loop, and move other changes to on_apply=. What on_apply keeps from step to "
        "step, such as a scheduler for epochs, must be in extra_state="
    )
