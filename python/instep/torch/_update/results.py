"""From a step's results to the gradients that the optimizers get."""

import operator
import sys
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import compress
from typing import Any

import torch

from ..._arrays.tensors import Array
from ..._arrays.view import View, is_distributed, local_part, with_local_part
from ..._errors import UsageError
from ..._replica import Update
from .._devices.transfers import fill
from .._devices.uploads import Uploader, is_uploaded
from .._groups.gathering import GatheringUploader
from .._groups.processes import processes
from .._program.wire import GRADIENT, gradient_type

_GRADIENT = operator.attrgetter("grad")
_LARGE_BYTES = 32 << 20
"""The C library always gets this much from the system, and the page faults take longer than the copy.

To keep smaller gradients made it give more memory back in every step. See journal/torch-hot-path.md.
"""


def _raise_trim_threshold() -> None:
    """Has glibc keep up to 62 MiB of freed memory, which it otherwise gives back and faults in again in every step.

    Its threshold is twice the largest block under 32 MiB that was ever freed. A program's own settings for `malloc`
    still hold. See journal/runs/figures-pytorch.md.
    """
    torch.empty(_LARGE_BYTES - (1 << 20), dtype=torch.uint8, device="cpu")


class Results:
    def __init__(self, parameters: Mapping[str, torch.nn.Parameter]) -> None:
        self._names = [GRADIENT + name for name in parameters]
        self._parameters = list(parameters.values())
        self._shards = {id(it): View.of(it, name) for name, it in parameters.items() if is_distributed(it)}
        has_device = any(map(is_uploaded, self._parameters))
        kind = GatheringUploader if processes() > 1 else Uploader
        self.uploader = kind(dict(zip(self._names, self._parameters, strict=True))) if has_device else None
        self._large = [it for it in self._parameters if it.is_cpu and it.numel() * it.itemsize >= _LARGE_BYTES]
        self._spares: dict[int, torch.UntypedStorage] = {}
        if any(it.is_cpu for it in self._parameters):
            _raise_trim_threshold()

    def keep_spares(self) -> None:
        """Called before this worker's own gradients are dropped. The results may then use their memory."""
        plain = (it for it in self._large if type(it.grad) is torch.Tensor and it.grad.layout == torch.strided)
        self._spares = {id(it): it.grad.untyped_storage() for it in plain if it.grad is not None}

    def drop_spares(self) -> None:
        self._spares.clear()

    def _empty_like(self, parameter: torch.Tensor) -> torch.Tensor:
        dtype, spare = gradient_type(parameter), self._spares.pop(id(parameter), None)
        # The variable and the argument are two references. A storage that can't be resized has borrowed its memory.
        if spare is None or sys.getrefcount(spare) > 2 or torch._C._storage_Use_Count(spare._cdata) > 1:
            return torch.empty_like(local_part(parameter), dtype=dtype)
        if not (spare.resizable() and parameter.is_contiguous() and type(parameter) is torch.nn.Parameter):
            return torch.empty_like(parameter, dtype=dtype)
        return parameter.new_empty(0, dtype=dtype).set_(spare, 0, parameter.shape, parameter.stride())

    def _own_rows(self, parameter: torch.Tensor, result: Array) -> Array:
        return self._shards[id(parameter)].part_of(result) if id(parameter) in self._shards else result

    def assign(self, update: Update, used: Array) -> tuple[list[torch.Tensor], bool | None]:
        """Returns the gradients, and whether their local parts are finite, or `None` if an accelerator must test that.

        They are new tensors, since an optimizer may keep them. `wait` must follow within `apply`.
        """
        flags = used.tolist()
        # Averaged zeros are not the same as no gradient: AdamW would decay the weight and count the step.
        for index in (used == 0).nonzero()[0].tolist():
            self._parameters[index].grad = None
        all_used = parameters = list(compress(self._parameters, flags))
        names = list(compress(self._names, flags))
        if self.uploader is not None:
            is_direct = list(map(is_uploaded, parameters))
            direct = list(compress(names, is_direct))
            uploaded = self.uploader.take(direct, list(map(update.__getitem__, direct)), is_replayed=update.replayed)
            for parameter, gradient in zip(compress(parameters, is_direct), uploaded, strict=True):
                parameter.grad = gradient
            is_left = [not each for each in is_direct]
            parameters, names = list(compress(parameters, is_left)), list(compress(names, is_left))
        gradients = list(map(self._empty_like, parameters))
        self.drop_spares()
        results = list(map(update.__getitem__, names))
        if self._shards:
            results = [self._own_rows(*pair) for pair in zip(parameters, results, strict=True)]
        is_finite = fill(gradients, results)
        if self._shards:
            gradients = list(map(with_local_part, parameters, gradients))
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient
        if self.uploader is None:
            return gradients, is_finite
        return list(map(_GRADIENT, all_used)), None if is_finite else False

    def wait(self) -> None:
        """Returns once no accelerator reads the update any more."""
        if self.uploader is not None:
            self.uploader.wait()

    def close(self) -> None:
        if self.uploader is not None:
            self.uploader.close()


def check_gradients_are_not_held(parameters: Mapping[str, torch.nn.Parameter], saved: Mapping[str, Any]) -> None:
    """Refuses a `.grad` whose memory the program reads by another name, since every step makes new gradients.

    An optimizer's `state` may keep the gradient of an earlier step, and expects no new one there.
    """

    def memory(tensor: object) -> int:
        is_plain = type(tensor) is torch.Tensor and tensor.layout == torch.strided
        return tensor.untyped_storage().data_ptr() if is_plain and isinstance(tensor, torch.Tensor) else 0

    held = {memory(each) for name, each in saved.items() if "/state/" not in name}
    for name, parameter in parameters.items():
        if (gradient := parameter.grad) is None or not memory(gradient):
            continue
        if memory(gradient) in held or (_is_base_held(gradient) and not gradient.any()):
            raise UsageError(
                f"the .grad of {name} shares its memory with a buffer of the program's. Every step makes new "
                "gradients, so that buffer would never get them\nhint: leave .grad at None before join(), and copy "
                "the gradients into the buffer in the optimizer's step()"
            )


def _is_base_held(view: torch.Tensor) -> bool:
    """`autograd.grad` returns views too, but of tensors that the program has no name for."""
    unheld = torch.empty(1, device="cpu")[:]
    return view._base is not None and sys.getrefcount(view._base) > sys.getrefcount(unheld._base)


def are_finite(tensors: Sequence[torch.Tensor]) -> bool:
    """It waits once for each device and type, unless a norm is not finite. That may only have overflowed."""
    groups = defaultdict(list)
    for tensor in tensors:
        groups[tensor.device, tensor.dtype].append(tensor)

    def has_finite_norms(group: list[torch.Tensor]) -> bool:
        is_plain = not group[0].is_cpu and all(type(it) is torch.Tensor and it.is_floating_point() for it in group)
        return is_plain and bool(torch.stack(torch._foreach_norm(group)).isfinite().all())

    return all(
        has_finite_norms(it) or torch.stack([each.isfinite().all() for each in it]).all() for it in groups.values()
    )
