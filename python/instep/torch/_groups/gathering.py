"""Brings a step's results to the accelerators of a group, whose processes each upload a Kth of them."""

from collections.abc import Sequence
from typing import Any

import torch

from ..._arrays.tensors import Array
from ..._arrays.view import is_distributed
from .._devices.uploads import Place, Uploader, type_of
from .._program.wire import gradient_type
from .processes import process, processes
from .reducing import Bucket, buckets_of


class GatheringUploader(Uploader):
    """A sharded parameter needs only its own rows. The parts of a replicated one are all-gathered."""

    def preview(self, results: list[tuple[str, Place]]) -> None:
        super().preview([(name, place) for name, place in results if is_distributed(self._parameters.get(name))])

    def _gradients(self, names: Sequence[str], results: Sequence[Array]) -> list[torch.Tensor]:
        parameters = [self._parameters[name] for name in names]
        cut = [index for index, each in enumerate(parameters) if is_distributed(each)]
        own_rows = super()._gradients([names[index] for index in cut], [results[index] for index in cut])
        gradients = dict(zip(cut, own_rows, strict=True))
        for bucket in buckets_of([index for index in range(len(names)) if index not in gradients], parameters):
            flat = self._gather(bucket, results, parameters[bucket.indices[0]].device)
            for index, start in zip(bucket.indices, bucket.starts, strict=False):
                parameter = parameters[index]
                values = flat[start : start + parameter.numel()].view(parameter.shape)
                gradients[index] = torch.empty_like(parameter, dtype=gradient_type(parameter)).copy_(values)
        return [gradients[index] for index in range(len(names))]

    def _gather(self, bucket: Bucket, results: Sequence[Array], device: torch.device) -> torch.Tensor:
        own = torch.empty(bucket.part_size, dtype=type_of(results[bucket.indices[0]]), device=device)
        for index, (elements, place) in zip(bucket.indices, bucket.pieces(process()), strict=True):
            if elements:
                self._heap.read(results[index].ctypes.data + elements.start * own.itemsize, own[place])
        flat = own.new_empty(processes() * len(own))
        # PyTorch has renamed it, and warns of the old name.
        distributed: Any = torch.distributed
        getattr(distributed, "all_gather_single", distributed.all_gather_into_tensor)(flat, own)
        return flat
