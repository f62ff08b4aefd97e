"""The one way to read a tensor: its local part, its whole shape, and the rows that the local part has.

A plain tensor is all its own. A `DTensor`, as FSDP makes it, has no memory itself: its `data_ptr` is 0, and an
operation on it may be a collective. So whatever reads or writes elements must use the local part.
"""

import math
import sys
from typing import Any, NamedTuple, TypeVar

from .._errors import UnsupportedType

T = TypeVar("T")


def is_distributed(value: object) -> bool:
    """Whether it is a `DTensor`."""
    kind = getattr(sys.modules.get("torch.distributed.tensor"), "DTensor", None)
    return kind is not None and issubclass(type(value), kind)


def local_part(value: T) -> T:
    """The plain tensor in a `DTensor`. Any other value is returned as it is."""
    return value._local_tensor if is_distributed(value) else value  # type: ignore[attr-defined]


class View(NamedTuple):
    local: Any
    shape: tuple[int, ...]
    """That of the whole tensor."""
    rows: range | None
    """Those of the whole tensor that `local` has. `None` if it is not cut by rows, so that `local` is all of it."""

    @classmethod
    def of(cls, tensor: Any, name: str) -> "View":
        """Raises `UnsupportedType` for a tensor that is distributed in any other way than by rows or in copies."""
        shape = tuple(tensor.shape)
        if not is_distributed(tensor):
            return cls(tensor, shape, None)
        local, placements = tensor._local_tensor, tensor.placements
        if len(placements) == 1 and type(local) is sys.modules["torch"].Tensor:
            if placements[0].is_replicate():
                return cls(local, shape, None)
            if type(placements[0]).__name__ == "Shard" and placements[0].dim == 0:
                rows = own_rows(shape[0], tensor.device_mesh)
                if local.shape == (len(rows), *shape[1:]):
                    return cls(local, shape, rows)
        raise UnsupportedType(
            f'"{name}" is a DTensor with the placements {placements}, and a local {type(local).__name__} of the shape '
            f"{list(local.shape)}. Only plain tensors that are replicated, or cut by rows as FSDP does, can be saved"
        )

    @property
    def elements(self) -> range:
        """Those of the whole tensor that `local` has, in C order."""
        if self.rows is None:
            return range(math.prod(self.shape))
        in_a_row = math.prod(self.shape[1:])
        return range(self.rows.start * in_a_row, self.rows.stop * in_a_row)

    def part_of(self, whole: T) -> T:
        """The same rows of an array that has the whole shape."""
        return whole if self.rows is None else whole[self.rows.start : self.rows.stop]  # type: ignore[index]


def own_rows(count: int, mesh: Any) -> range:
    """This process's, as `torch.chunk` deals them. The last processes may get none."""
    each, process = -(-count // mesh.size()), mesh.get_coordinate()[0]
    return range(min(process * each, count), min((process + 1) * each, count))


def c_strides(shape: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(math.prod(shape[axis + 1 :]) for axis in range(len(shape)))


def distributed(local: Any, shape: tuple[int, ...], mesh: Any, strides: tuple[int, ...], *, by_rows: bool) -> Any:
    """The `DTensor` of a local part, given the whole tensor's shape and strides. This calls no collective."""
    module = sys.modules["torch.distributed.tensor"]
    placement = module.Shard(0) if by_rows else module.Replicate()
    return module.DTensor.from_local(local, mesh, [placement], shape=sys.modules["torch"].Size(shape), stride=strides)


def with_local_part(tensor: T, local: Any) -> T:
    """A tensor that is distributed as this one is, with another local part. For a plain one, that is `local` itself."""
    if not is_distributed(tensor):
        return local  # type: ignore[no-any-return]
    like: Any = tensor
    if local.dtype != like.dtype:
        by_rows = like.placements[0].is_shard()
        return distributed(local, like.shape, like.device_mesh, c_strides(like.shape), by_rows=by_rows)  # type: ignore[no-any-return]
    # This takes a tenth of the time of `from_local`, and is done for every gradient in every step.
    return type(like)(local, like._spec, requires_grad=False)  # type: ignore[no-any-return]
