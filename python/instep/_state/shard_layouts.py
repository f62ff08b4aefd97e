"""What a state records about its `DTensor`s beside their values: their meshes, their strides and the memory they share.

The record is hashed, so it must be the same in every process and for any number of them. It therefore has the strides
of the whole tensor, and tells sharing by a shard's first row. Sharing that it can't describe is refused.
See journal/shard-layouts.md.
"""

import json
import sys
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np

from .. import _native
from .._arrays.tensors import Array, Layout, is_torch, overlapping
from .._arrays.view import View, c_strides, is_distributed, local_part
from .._errors import UnsupportedType
from .places import Path, Places, is_array, places
from .ties import json_of

RECORDS_SHARDS = "torch/records shards"
"""The first new step of a job of 0.3.0, whose hashes cover no record, gathers `ShardLayouts.unrecorded` under this."""


class Record(NamedTuple):
    meshes: dict[Path, int]
    """Each is the number of one of `ShardLayouts.meshes`. The first is left out."""
    strides: dict[Path, list[int]]
    """Of the whole tensors that are not in C order, in elements."""
    views: list[dict[Path, int]]
    """For each block of memory that several share, where each begins in it, in elements."""

    @classmethod
    def parse(cls, saved: Mapping[str, Any]) -> "Record":
        def by_path(pairs: list[Any]) -> dict[Path, Any]:
            return {tuple(path): value for path, value in pairs}

        meshes, strides, views = (saved.get(key, []) for key in cls._fields)
        return cls(by_path(meshes), by_path(strides), list(map(by_path, views)))

    def json(self) -> str:
        views = sorted(sorted(each.items()) for each in self.views)
        fields = sorted(self.meshes.items()), sorted(self.strides.items()), views
        return json_of(dict(zip(self._fields, fields, strict=True))) or json.dumps({})


class ShardLayouts:
    def __init__(self, at_join: Places) -> None:
        shards = sorted(_shards_in(at_join), key=lambda path: (not is_parameter(at_join[path]), path))
        self.meshes = list(dict.fromkeys(at_join[path].device_mesh for path in shards))
        self.is_recorded = bool(self.meshes)
        self.loaded: Record | None = None
        """That of the last load."""
        self._version: object = None
        self._empty: list[Path] = []
        self._json = ""
        self.unrecorded: Array | None = None
        """Until the record begins, a row for each shard that is another's view: both numbers, in the paths' order."""

    def load(self, saved: Mapping[str, Any] | None) -> None:
        self.is_recorded, self.loaded = saved is not None, None if saved is None else Record.parse(saved)

    def begin_apply(self, update: Mapping[str, Array], read_state: Callable[[], Any]) -> None:
        """A worker that has replayed the steps of 0.3.0 may have views, where one that has loaded them has copies."""
        if not self.meshes or self.is_recorded or RECORDS_SHARDS not in update:
            return
        self.is_recorded = True
        parts = [local_part(shard) for _, shard in sorted(_shards_in(places(read_state())).items())]
        for view, owner in update[RECORDS_SHARDS].tolist():
            if _start_of(parts[view]) != _start_of(parts[owner]):
                parts[view].data = parts[owner].view(parts[view].shape)

    def json(self, state: Any) -> str:
        """This runs after every step, so the record is made again only if a tensor lies elsewhere."""
        found = places(state) if self.meshes else {}
        self.unrecorded = _whole_views(_shards_in(found)) if self.meshes and not self.is_recorded else None
        if not self.is_recorded:
            return ""
        if self._version != self._version_of(found):
            arrays = {path: value for path, value in found.items() if is_array(value)}
            shards = _shards_in(found)
            self._json = self._describe(arrays, shards).json()
            self._empty = [path for path, value in shards.items() if not local_part(value).numel()]
            self._version = self._version_of(found)
        return self._json

    def _version_of(self, found: Places) -> object:
        tensors = list(filter(is_torch, found.values()))
        if (layouts := _native.hash_of_layouts(tensors)) is None:
            return object()
        empty = [_start_of(local_part(found[path])) for path in self._empty if is_distributed(found.get(path))]
        return list(found), layouts, [getattr(each, "_spec", None) for each in tensors], empty

    def _describe(self, arrays: Places, shards: Places) -> Record:
        for run in overlapping({path: Layout.of(value) for path, value in arrays.items()}):
            if not shards.keys().isdisjoint(run):
                _check_are_views_of_rows({path: arrays[path] for path in sorted(run)})
        meshes = {path: number for path, value in shards.items() if (number := self._number_of_mesh(path, value))}
        strides = {path: list(it.stride()) for path, it in shards.items() if it.stride() != c_strides(it.shape)}
        rows = {path: _first_row(value) for path, value in shards.items() if value.numel()}
        views = [
            {path: (rows[path].address - rows[run[0]].address) // rows[path].itemsize for path in run}
            for run in overlapping(rows)
        ]
        return Record(meshes, strides, views)

    def _number_of_mesh(self, path: Path, shard: Any) -> int:
        if shard.device_mesh not in self.meshes:
            raise UnsupportedType(
                f'"{"/".join(path)}" in the state is on a mesh that no tensor of the state had at join(), so no worker '
                "could restore it\nhint: use the `device_mesh` of a parameter"
            )
        return self.meshes.index(shard.device_mesh)


def is_parameter(value: object) -> bool:
    return isinstance(value, sys.modules["torch"].nn.Parameter)


def local_strides(strides: list[int], shape: tuple[int, ...], local_shape: tuple[int, ...]) -> list[int]:
    """Those of a local part, given the whole tensor's. An axis of one element has none, as in a `Layout`."""
    scaled = (each // shape[0] * local_shape[0] if each > strides[0] else each for each in strides)
    is_cut = local_shape != shape
    return [each if extent > 1 else 0 for each, extent in zip(scaled if is_cut else strides, local_shape, strict=True)]


def _shards_in(found: Places) -> Places:
    return {path: value for path, value in found.items() if is_distributed(value)}


def _whole_views(shards: Places) -> Array:
    """See `ShardLayouts.unrecorded`. A parameter is the owner of its memory."""
    numbered = sorted(enumerate(shards[path] for path in sorted(shards)), key=lambda item: not is_parameter(item[1]))
    owners: dict[object, int] = {}
    pairs = [
        (number, owners.setdefault((_start_of(local), local.dtype, local.numel()), number))
        for number, shard in numbered
        if (local := local_part(shard)).is_contiguous() and local.numel()
    ]
    return np.array([pair for pair in pairs if pair[0] != pair[1]], np.int64).reshape(-1, 2)


def _start_of(local: Any) -> tuple[str, int]:
    """A part without rows has no address, but still is a view of some storage."""
    if local.numel():
        return str(local.device), local.data_ptr()
    return f"storage {local.untyped_storage()._cdata}", local.storage_offset() * local.itemsize


def _first_row(shard: Any) -> Layout:
    """The memory of the elements that lie before the second row, or of a whole tensor that is not cut by rows."""
    view, strides = View.of(shard, ""), shard.stride()
    axes = list(zip(view.shape, strides, strict=True))
    if view.rows is not None:
        axes = [(extent, stride) for extent, stride in axes[1:] if stride < strides[0] or view.shape[0] == 1]
    size = shard.itemsize
    return Layout(*_start_of(view.local), size, tuple((extent, stride * size) for extent, stride in axes))


def _check_are_views_of_rows(run: Places) -> None:
    """These overlap in this process. A load can restore that only if each row of one lies in the same row of all."""
    if all(map(is_distributed, run.values())):
        views = [(View.of(each, ""), list(each.stride()), Layout.of(each)) for each in run.values()]
        forms = {
            (view.rows, view.local.dtype, view.rows and view.shape[0] > 1 and strides[0]) for view, strides, _ in views
        }
        are_as_recorded = all(
            [stride // layout.itemsize for _, stride in layout.axes] == local_strides(strides, it.shape, it.local.shape)
            for it, strides, layout in views
        )
        (_, _, pitch), starts = forms.pop(), [layout.address // layout.itemsize for _, _, layout in views]
        if not forms and are_as_recorded and (not pitch or max(starts) - min(starts) < pitch):
            return
    names = " and ".join(f'"{"/".join(path)}"' for path in run)
    raise UnsupportedType(
        f"{names} in the state share a shard's memory in a way that depends on the number of processes, so no worker "
        "could restore that\nhint: keep the DTensor itself, and call to_local() where it is used. Or keep a clone()"
    )
