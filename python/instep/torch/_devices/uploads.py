"""Brings a step's results from the host's shared memory to an accelerator, where it can during the backward pass."""

import contextlib
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import torch

from ..._arrays.tensors import Array
from ..._arrays.view import View, is_distributed, local_part, with_local_part
from .._program.wire import gradient_type
from .backends import backend_of, has_streams, note_step, spare_bytes, stream_for
from .pinning import PinnedMemory

Place = tuple[int, int, str]
"""A result's address, its bytes, and NumPy's name for its type."""


class _Preview(NamedTuple):
    address: int
    gradient: torch.Tensor


def is_uploaded(parameter: torch.Tensor) -> bool:
    return (type(parameter) is torch.nn.Parameter or is_distributed(parameter)) and has_streams(parameter.device)


def type_of(result: Array) -> torch.dtype:
    return getattr(torch, result.dtype.type.__name__)  # type: ignore[no-any-return]


class Uploader:
    """The native module calls `preview` and `forget_previews`, never during another call or during `apply`.

    A preview shows only in `take`, which only `apply` calls. So it doesn't tie the step.
    """

    def __init__(self, parameters: Mapping[str, torch.Tensor]) -> None:
        """The keys are the names of the parameters' results."""
        self._parameters = parameters
        self._first_elements = {id(it): View.of(it, name).elements.start for name, it in parameters.items()}
        self._heap = PinnedMemory()
        self._previews: dict[str, _Preview] = {}
        self.forget_previews = self._previews.clear
        """It runs no Python code, so no signal can interrupt it."""
        self._room: dict[torch.device, int] = {}
        """How many more bytes of previews each device has room for until the next `take`."""
        self._uploaded: list[Any] = []
        """Events that follow the copies of the last `take`."""
        self._is_closed = False

    def preview(self, results: list[tuple[str, Place]]) -> None:
        """Starts to upload results of a step that is not agreed yet, as far as their device has memory to spare."""
        for name, (address, size, type_name) in () if self._is_closed else results:
            parameter, wire = self._parameters.get(name), getattr(torch, type_name)
            if parameter is None or not is_uploaded(parameter) or size != parameter.numel() * wire.itemsize:
                continue
            device, own = parameter.device, local_part(parameter)
            if device not in self._room:
                self._room[device] = spare_bytes(device)
            if self._room[device] < own.nbytes + own.numel() * wire.itemsize:
                continue
            self._room[device] -= own.nbytes
            with (
                contextlib.suppress(torch.cuda.OutOfMemoryError),
                torch.inference_mode(False),
                backend_of(device).stream(stream_for("results", device)),
            ):
                self._previews[name] = _Preview(address, self._upload(parameter, address, wire))

    def take(self, names: Sequence[str], results: Sequence[Array], *, is_replayed: bool) -> list[torch.Tensor]:
        """New gradients with these values. `wait` must follow before the results' memory is given back."""
        parameters = [self._parameters[name] for name in names]
        streams = {device: backend_of(device).current_stream(device) for device in {it.device for it in parameters}}
        for device, stream in streams.items():
            stream.wait_stream(stream_for("results", device))
            if not is_replayed:
                note_step(device)
        gradients = self._gradients(names, results)
        self._previews.clear()
        self._room.clear()
        self._uploaded = [stream.record_event() for stream in streams.values()]
        return gradients

    def _gradients(self, names: Sequence[str], results: Sequence[Array]) -> list[torch.Tensor]:
        gradients = []
        for name, result in zip(names, results, strict=True):
            parameter, address, preview = self._parameters[name], result.ctypes.data, self._previews.pop(name, None)
            if preview is not None and preview.address == address:
                gradient = preview.gradient
                gradient.record_stream(backend_of(gradient.device).current_stream(gradient.device))
            else:
                gradient = self._upload(parameter, address, type_of(result))
            gradients.append(with_local_part(parameter, gradient))
        return gradients

    def wait(self) -> None:
        """Returns once the device has read all that `take` was given."""
        while self._uploaded:
            self._uploaded.pop().synchronize()

    def close(self) -> None:
        self._is_closed = True
        self.wait()
        for device in {it.device for it in self._parameters.values() if is_uploaded(it)}:
            stream_for("results", device).synchronize()
        self._previews.clear()
        self._heap.close()

    def _upload(self, parameter: torch.Tensor, address: int, wire: torch.dtype) -> torch.Tensor:
        """The local part of the gradient whose whole result is at this address."""
        own = local_part(parameter)
        arrived = torch.empty(own.shape, dtype=wire, device=own.device)
        self._heap.read(address + self._first_elements[id(parameter)] * wire.itemsize, arrived)
        if wire == gradient_type(parameter) and arrived.stride() == own.stride():
            return arrived
        return torch.empty_like(own, dtype=gradient_type(parameter)).copy_(arrived)
