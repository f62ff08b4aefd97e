"""Notices changes to the model or the optimizers that are made outside `apply`, which a replay would miss.

Copying or hashing every parameter would be exact, and as slow as a step. Four cheap checks cover each other instead.

| check | finds at once | misses |
| --- | --- | --- |
| version counters | any in-place operation | writes through `.data` or NumPy |
| identities and addresses | `module.weight = ...` and `weight.data = ...` | writes in place |
| a few elements of every parameter | writes to most elements, as an optimizer makes | sparse writes, such as a clamp |
| a window that moves over all parameters | nothing, but in time any change that recurs | a single sparse write |
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NoReturn

import torch

from .._errors import UsageError

_SAMPLED_ELEMENTS = 16
_WINDOW_ELEMENTS = 1 << 16


class Guard:
    def __init__(self, model: torch.nn.Module, optimizers: Sequence[torch.optim.Optimizer]) -> None:
        self._model = model
        self._optimizers = optimizers
        self._places: dict[str, tuple[int, int]] | None = None
        self._windows: Iterator[tuple[str, torch.Tensor]] = iter(())
        self.remember()

    def remember(self) -> None:
        """Takes the present values for the job's."""
        self._parameters = dict(self._model.named_parameters())
        self._versions = [parameter._version for parameter in self._parameters.values()]
        self._settings = self._read_settings()
        if (places := self._read_places()) != self._places:
            self._places = places
            self._make_views()
        self._sampled = [_bits(list(samples.values())) for samples in self._samples]
        window = next(self._windows, None)
        self._window = None if window is None else (*window, _bits([window[1]]))

    def check(self) -> None:
        """Raises `UsageError` if it sees a change since `remember`."""
        for (name, parameter), version in zip(self._parameters.items(), self._versions, strict=True):
            if parameter._version != version:
                _complain(name)
        for now, before in (self._read_places(), self._places or {}), (self._read_settings(), self._settings):
            if now != before:
                _complain(min(name for name, _ in now.items() ^ before.items()))
        for samples, sampled in zip(self._samples, self._sampled, strict=True):
            if not torch.equal(_bits(list(samples.values())), sampled):
                pieces = torch.split(sampled, [sample.nbytes for sample in samples.values()])
                for (name, sample), piece in zip(samples.items(), pieces, strict=True):
                    if not torch.equal(_bits([sample]), piece):
                        _complain(name)
        if self._window is not None:
            name, window, copied = self._window
            if not torch.equal(_bits([window]), copied):
                _complain(name)

    def _read_places(self) -> dict[str, tuple[int, int]]:
        return {name: (id(parameter), parameter.data_ptr()) for name, parameter in self._model.named_parameters()}

    def _read_settings(self) -> dict[str, Any]:
        settings = {}
        for number, optimizer in enumerate(self._optimizers):
            for index, group in enumerate(optimizer.param_groups):
                for key, value in group.items():
                    name = f"{key!r} of group {index} of optimizer {number}"
                    if isinstance(value, torch.Tensor):
                        settings[name] = repr(value.tolist())
                    elif isinstance(value, int | float | tuple | None):
                        settings[name] = repr(value)
        return settings

    def _make_views(self) -> None:
        flats = {name: _flat(parameter) for name, parameter in self._parameters.items() if parameter.numel()}
        alike: dict[object, dict[str, torch.Tensor]] = defaultdict(dict)
        for name, flat in flats.items():
            # An odd stride, so that the samples of a matrix don't all fall in one column.
            alike[flat.device, flat.dtype][name] = flat[:: len(flat) // _SAMPLED_ELEMENTS | 1]
        self._samples = list(alike.values())
        self._windows = _windows(flats)


def _flat(parameter: torch.Tensor) -> torch.Tensor:
    """A view of the elements in the order of their addresses. Of a parameter with gaps, only one row."""
    tensor = parameter.detach()
    tensor = tensor.permute(sorted(range(tensor.dim()), key=tensor.stride, reverse=True))
    while not tensor.is_contiguous() and tensor.dim() > 1:
        tensor = tensor[0]
    return tensor.view(-1)


def _windows(flats: dict[str, torch.Tensor]) -> Iterator[tuple[str, torch.Tensor]]:
    while flats:
        for name, flat in flats.items():
            for start in range(0, len(flat), _WINDOW_ELEMENTS):
                yield name, flat[start : start + _WINDOW_ELEMENTS]


def _bits(views: list[torch.Tensor]) -> torch.Tensor:
    """A copy as bytes, in which a NaN equals itself."""
    return torch.cat(views).view(torch.uint8)


def _complain(name: str) -> NoReturn:
    raise UsageError(
        f"{name} was changed outside commit() or advance(), where a worker that catches up would miss it\n"
        "hint: give every optimizer and scheduler to join(), as lists if there are several, take their step() out of "
        "the loop, and move other changes to on_apply="
    )
