"""Checksums of gradients, which show a write through `.data`, and whether an edit was only a division."""

from collections import defaultdict
from collections.abc import Mapping
from itertools import compress
from typing import NamedTuple

import torch

from ... import _native
from ..._arrays.view import local_part

Checksum = tuple[float, int] | torch.Tensor
"""That of the native hooks, or of `of_any`."""


class Reading(NamedTuple):
    norm: float
    rest: float


def of_any(gradient: torch.Tensor) -> torch.Tensor:
    """Its norm, which scaling, clamping and masking change, and its sum, which shows a new sign. It doesn't wait."""
    values = local_part(gradient).detach()
    # On CUDA, `to_dense` would add the rows of a repeated index in any order.
    values = (values.coalesce() if values.is_sparse else values).to_dense()
    dtype = torch.promote_types(values.dtype, torch.float32)
    return torch.stack([torch.linalg.vector_norm(values, dtype=dtype), values.sum(dtype=dtype)])


class Comparison:
    """Of gradients with their checksums from `of_any`. Making it waits for nothing."""

    def __init__(self, gradients: Mapping[int, tuple[torch.Tensor, torch.Tensor]]) -> None:
        groups: dict[object, dict[int, tuple[torch.Tensor, torch.Tensor]]] = defaultdict(dict)
        for key, (gradient, checksum) in gradients.items():
            groups[checksum.device, checksum.dtype][key] = checksum, of_any(gradient).to(checksum)
        # As bytes, a NaN equals itself.
        self._bits = [
            (list(pairs), torch.cat([it for pair in pairs.values() for it in pair]).view(torch.uint8))
            for pairs in groups.values()
        ]

    def differing(self) -> list[int]:
        """The keys of those that no longer have their checksum. It waits once for each device and type."""
        found: list[int] = []
        for keys, bits in self._bits:
            pairs = bits.numpy(force=True).reshape(len(keys), 2, -1)
            found += compress(keys, (pairs[:, 0] != pairs[:, 1]).any(1))
        return found


def then_and_now(checksum: Checksum, gradient: torch.Tensor) -> tuple[Reading, Reading]:
    """An earlier checksum, and one of the same kind of the gradient as it is."""
    if isinstance(checksum, torch.Tensor):
        return Reading(*checksum.tolist()), Reading(*of_any(gradient).tolist())
    now = _native.checksum_of_gradient(
        local_part(gradient).detach().to_dense().cpu().contiguous().as_subclass(torch.Tensor)
    )
    return Reading(*checksum), Reading(*now or (0, 0))
