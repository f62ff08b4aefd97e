"""The `DTensor`s of a state. Each is saved as its whole array, and its node says how it is distributed.

So nothing that is saved or hashed depends on the number of processes. A process reads and restores only its own rows.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

from .._arrays.view import View, c_strides, distributed, is_distributed, own_rows
from .._errors import StateMismatch
from .places import Path
from .restore import Entry, Sharing
from .shard_layouts import Record, ShardLayouts, is_parameter, local_strides

_PLACEMENT, _BY_ROWS, _IN_COPIES = "placement", "rows", "copies"
_NODE = '{{"array":"torch","placement":"{}"}}'
_HINT = "hint: to shard a job's model, or to stop doing so, begin a new job from `instep export --weights`"
_PARAMETERS_PRIORITY = 4
"""Above any of `Origins.priority`. FSDP has a reference of its own to a parameter's memory."""

Described = tuple[str, tuple[tuple[int, ...], int] | None]
"""A node. If the local part has only some rows, also the whole shape and the number of its first element."""


def describe(value: Any, name: str) -> Described:
    """A `DTensor`, for crates/python/src/flatten.rs."""
    view = View.of(value, name)
    if view.rows is None:
        return _NODE.format(_IN_COPIES), None
    return _NODE.format(_BY_ROWS), (view.shape, view.elements.start)


class _Shard(NamedTuple):
    """A `DTensor` of the job's state."""

    number: int
    """Its index among the state's arrays."""
    entry: Entry
    """Of the local part."""
    shape: tuple[int, ...]
    strides: list[int]
    by_rows: bool
    mesh: Any
    old: Any

    def strides_in_bytes(self) -> list[int]:
        saved = self.entry.saved
        return [each * saved.itemsize for each in local_strides(self.strides, self.shape, saved.shape)]


class Loading:
    """Turns a load of whole arrays into one of this process's rows."""

    def __init__(self, layouts: ShardLayouts, parameter_of: Callable[[str], Any]) -> None:
        """`parameter_of` gives the parameter that an entry belongs to, if any, for a state that has no record."""
        self._meshes, self._record, self._parameter_of = layouts.meshes, layouts.loaded, parameter_of
        self._shards: dict[Path, _Shard] = {}

    def cut(self, index: int, path: Path, node: dict[str, Any], entry: Entry, old: Any) -> None:
        """Leaves the entry only this process's rows."""
        if _PLACEMENT not in node:
            if is_distributed(old):
                raise StateMismatch(f'"{entry.name}" is sharded in this worker, but not in the job\n{_HINT}')
            return
        if not self._meshes:
            raise StateMismatch(f'"{entry.name}" is sharded in the job, but not in this worker\n{_HINT}')
        shape, by_rows, mesh = entry.saved.shape, node[_PLACEMENT] == _BY_ROWS, self._mesh_of(path, entry.name, old)
        strides = (self._record and self._record.strides.get(path)) or list(c_strides(shape))
        self._shards[path] = _Shard(index, entry, shape, strides, by_rows, mesh, old)
        if by_rows:
            rows = own_rows(shape[0], mesh)
            entry.saved = entry.saved[rows.start : rows.stop]
        if self._record and is_parameter(old):
            entry.priority = _PARAMETERS_PRIORITY

    def _mesh_of(self, path: Path, name: str, old: Any) -> Any:
        if self._record is None:
            likes = filter(is_distributed, [old, self._parameter_of(name)])
            return next((each.device_mesh for each in likes), self._meshes[0])
        if (number := self._record.meshes.get(path, 0)) >= len(self._meshes):
            raise StateMismatch(
                f'"{name}" is on a mesh that this worker lacks\nhint: shard over as many meshes as the job began with'
            )
        return self._meshes[number]

    def _blocks(self) -> list[list[tuple[_Shard, int]]]:
        """For each block of the job's memory, the shards in it, and the element at which each begins."""
        views = (self._record or Record({}, {}, [])).views
        shared = {path for each in views for path in each}
        blocks = [*views, *({path: 0} for path in self._shards if path not in shared)]
        return [[(self._shards[path], start) for path, start in block.items()] for block in blocks]

    def sharing(self) -> Sharing:
        """How the local parts lie in memory, in the form that the state has for plain arrays."""
        return [
            sorted((it.number, start * it.entry.saved.itemsize, it.strides_in_bytes()) for it, start in block)
            for block in self._blocks()
            if (first := block[0][0]).entry.saved.size
            if len(block) > 1 or tuple(first.strides) != c_strides(first.shape)
        ]

    def wholes(self, restored: list[Any]) -> list[Any]:
        """The values for the state. Each shard is the old `DTensor` if its local part was refilled, or a new one."""
        values = list(restored)
        if self._record:
            self._tie_empty_parts(values)
        for shard in self._shards.values():
            local, old = values[shard.number], shard.old
            if self._is_refilled(shard, local):
                values[shard.number] = old
            else:
                strides = tuple(shard.strides)
                values[shard.number] = distributed(local, shard.shape, shard.mesh, strides, by_rows=shard.by_rows)
        return values

    def _is_refilled(self, shard: _Shard, local: Any) -> bool:
        old = shard.old
        if not is_distributed(old) or old.device_mesh != shard.mesh:
            return False
        view = View.of(old, "")
        has_strides = self._record is None or list(old.stride()) == shard.strides
        is_cut_alike = view.shape == shard.shape and (view.rows is not None) == shard.by_rows
        return view.local is local and is_cut_alike and has_strides

    def _tie_empty_parts(self, values: list[Any]) -> None:
        """They have no memory to restore. But this process must find the same views among them as one that has rows."""
        blocks = [block for block in self._blocks() if not block[0][0].entry.saved.size]
        taken: set[int] = set()
        for block in sorted(blocks, key=lambda block: -max(shard.entry.priority for shard, _ in block)):
            for shard, _ in block:
                if id(values[shard.number]) in taken:
                    values[shard.number] = values[shard.number].clone()
            taken.update(id(values[shard.number]) for shard, _ in block)
            owner, owners_start = max(block, key=lambda member: member[0].entry.priority)
            base = values[owner.number]
            if not (is_parameter(owner.old) and self._is_refilled(owner, base)):
                base.data = base.new_empty(0).as_strided(base.shape, base.stride(), owners_start)
            for shard, start in block:
                if (local := values[shard.number]) is not base:
                    offset = base.storage_offset() + start - owners_start
                    local.data = base.as_strided(local.shape, local.stride(), offset)
