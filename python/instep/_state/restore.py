"""Restores a state's arrays in place wherever they fit, so that they lie in memory exactly as the job's do.

crates/python/src/sharing.rs writes the description of their strides and of the memory that they share.
"""

import bisect
import json
import sys
from dataclasses import dataclass
from typing import Any

import numpy as np

from .._arrays.jax import to_jax
from .._arrays.tensors import Array, Layout, from_torch, is_torch, numpy_dtype, overlapping, to_torch
from .._errors import StateMismatch

Sharing = list[list[tuple[int, int, list[int]]]]
"""For each block of memory, the index, offset and strides of each array in it, in bytes. A plain array has none."""


@dataclass(slots=True)
class Entry:
    """One array of the job's state, and what this worker has in its place."""

    name: str
    kind: str
    """`numpy`, `torch`, `scalar`, `bytes`, or one of those in `_arrays/jax.py`."""
    saved: Array
    old: Any
    priority: int = 0
    """How strong its claim to the old memory is: see `Origins.priority`."""
    may_keep_memory: bool = True
    array_class: type = np.ndarray
    """For a tensor, the default stands for a plain one."""
    device: Any = None
    """Where a new tensor goes. It is chosen here unless an adapter has saved it."""

    def old_layout(self) -> Layout | None:
        """Where the old value lies, if it is of the saved kind, type and shape, and may be kept."""
        old_class = np.ndarray if type(self.old) is np.memmap else type(self.old)
        is_array = is_torch(self.old) if self.kind == "torch" else old_class is self.array_class
        if self.array_class is not np.ndarray and old_class is not self.array_class:
            return None
        if (
            is_array
            and self.may_keep_memory
            and self.old.shape == self.saved.shape
            and numpy_dtype(self.old.dtype) == self.saved.dtype
        ):
            return Layout.of(self.old)
        return None

    def is_on_accelerator(self) -> bool:
        return is_torch(self.old) and self.old.device.type != "cpu"

    def old_array(self) -> Array:
        return from_torch(self.old, self.name) if is_torch(self.old) else self.old

    def write_old(self) -> bool:
        """Writes the saved values over the old ones. Returns `False` if the old array can't be written."""
        if self.is_on_accelerator():
            if Layout.of(self.old).may_overlap_itself():
                return False
            self.old.detach().copy_(to_torch(self.saved.copy()))
            return True
        # A view may be read-only although its memory is not.
        target = self.old_array().view(np.ndarray)
        try:
            target.flags.writeable = True
        except ValueError:
            return False
        np.copyto(target, self.saved)
        return True

    def old_is_right(self) -> bool:
        return self.old_array().tobytes() == self.saved.tobytes()

    def wrap(self, array: Array) -> Any:
        """A new value of this entry's kind."""
        if self.kind == "torch":
            tensor = to_torch(array, self.device)
            tensor = tensor if self.array_class is np.ndarray else tensor.as_subclass(self.array_class)
            if type(self.old) is type(tensor) and self.old.dtype == tensor.dtype and self.old.is_leaf:
                tensor.requires_grad_(self.old.requires_grad)
            return tensor
        return array if self.array_class is np.ndarray else array.view(self.array_class)


@dataclass(slots=True)
class _Member:
    """An entry, and where it lies in memory that the job's arrays share."""

    index: int
    entry: Entry
    layout: Layout
    """Its address counts from the start of that memory."""

    def old_base(self) -> tuple[str, int] | None:
        """The device and address at which the shared memory must start if the old array is to be kept."""
        old = self.entry.old_layout()
        if old is None or old.axes != self.layout.axes:
            return None
        return old.device, old.address - self.layout.address


class _Claims:
    """The memory that has been restored. Arrays that overlap here but not in the job can't both keep theirs."""

    def __init__(self) -> None:
        self._ranges: list[tuple[str, int, int]] = []

    def take(self, device: str, start: int, end: int) -> bool:
        at = bisect.bisect(self._ranges, (device, start, end))
        for other_device, other_start, other_end in self._ranges[max(at - 1, 0) : at + 1]:
            if other_device == device and other_start < end and start < other_end:
                return False
        self._ranges.insert(at, (device, start, end))
        return True


def restore_arrays(entries: list[Entry], sharing: str, of_shards: Sharing | None = None) -> list[Any]:
    """Returns each entry's value: the old one, refilled, or else a new one."""
    groups = []
    for group in json.loads(sharing or "[]") + (of_shards or []):
        members = []
        for index, offset, strides in group:
            saved = entries[index].saved
            layout = Layout("", offset, saved.itemsize, tuple(zip(saved.shape, strides, strict=True)))
            members.append(_Member(index, entries[index], layout))
        groups.append(members)
    # An allocation is one block of the job's memory: a group, or an array that is in none.
    group_at = {members[0].index: members for members in groups}
    allocation_of = {member.index: members[0].index for members in groups for member in members}
    allocations = [allocation_of.get(index, index) for index in range(len(entries))]
    priorities: dict[int, int] = {}
    for allocation, entry in zip(allocations, entries, strict=True):
        priorities[allocation] = max(priorities.get(allocation, 0), entry.priority)
    _settle_ties(entries, allocations, priorities)
    _choose_devices(entries)

    claims = _Claims()
    values: dict[int, Any] = {}
    for allocation in sorted(priorities, key=lambda allocation: -priorities[allocation]):
        if allocation in group_at:
            values |= _restore_group(group_at[allocation], claims)
        else:
            values[allocation] = _restore_alone(entries[allocation], claims)
    _keep_old_tensors(entries, values, claims)
    return [values[index] for index in range(len(entries))]


def _keep_old_tensors(entries: list[Entry], values: dict[int, Any], claims: _Claims) -> None:
    """A tensor can get other strides and stay the same object, as it does if `apply` assigns to its `data`."""
    replaced = [index for index, value in values.items() if is_torch(value) and value is not entries[index].old]
    for index, old in [(index, entries[index].old_layout()) for index in replaced]:
        if old is not None and claims.take(old.device, old.start, old.end):
            entries[index].old.data = values[index]
            values[index] = entries[index].old


def _settle_ties(entries: list[Entry], allocations: list[int], priorities: dict[int, int]) -> None:
    """If entries that are apart in the job have equal claims to the same memory, none keeps it."""
    for priority in set(priorities.values()):
        rivals = (index for index, allocation in enumerate(allocations) if priorities[allocation] == priority)
        layouts = {index: layout for index in rivals if (layout := entries[index].old_layout())}
        for run in overlapping(layouts):
            if len({allocations[index] for index in run}) > 1:
                for index in run:
                    entries[index].may_keep_memory = False


def _choose_devices(entries: list[Entry]) -> None:
    """A new tensor goes where the old one was, or else where an adapter has saved that it belongs.

    Any other goes to the accelerator of the others, if they use only one.
    Counts without an axis and the bytes of a generator's state stay in host memory, as in PyTorch.
    """
    accelerators = {entry.old.device for entry in entries if entry.is_on_accelerator()}
    for entry in entries:
        if entry.kind != "torch":
            entry.device = "cpu"
        elif is_torch(entry.old):
            entry.device = entry.old.device
        elif entry.device is None:
            is_with_others = len(accelerators) == 1 and entry.saved.ndim > 0 and entry.saved.dtype != np.uint8
            entry.device = next(iter(accelerators)) if is_with_others else "cpu"


def _restore_alone(entry: Entry, claims: _Claims) -> Any:
    if entry.kind == "bytes":
        return entry.saved.tobytes()
    if entry.kind.startswith("jax"):
        return to_jax(entry.kind, entry.saved, entry.old)
    if entry.kind == "scalar":
        return entry.saved.copy()[()]
    old = entry.old_layout()
    if old is not None and entry.saved.nbytes == 0:
        return entry.old
    fits = old is not None and old.is_contiguous() and claims.take(old.device, old.start, old.end)
    if fits and (entry.write_old() or entry.old_is_right()):
        return entry.old
    return entry.wrap(entry.saved.copy())


def _restore_group(members: list[_Member], claims: _Claims) -> dict[int, Any]:
    size = max(member.layout.end for member in members)
    bases = {member.old_base() for member in members}
    base = bases.pop() if len(bases) == 1 else None
    if base is not None and claims.take(base[0], base[1], base[1] + size):
        unwritten = [member for member in members if not member.entry.write_old()]
        if all(member.entry.old_is_right() for member in unwritten):
            return {member.index: member.entry.old for member in members}

    # The strides or the sharing were made by `apply`, so this worker's arrays don't have them yet.
    if any(str(member.entry.device) != "cpu" for member in members):
        if len(members) == 1 and not members[0].layout.may_overlap_itself():
            return {members[0].index: _new_on_accelerator(members[0])}
        names = ", ".join(f'"{member.entry.name}"' for member in members)
        raise StateMismatch(
            f"{names} share memory in the job's state but not in this worker's, and are on an accelerator, where "
            "that can't be restored\nhint: make the views before join(), or store copies"
        )
    memory = _reusable_memory(members, size, claims)
    if memory is None:
        memory = _new_memory(members, size)
    values = {}
    for member in members:
        entry, strides = member.entry, [stride for _, stride in member.layout.axes]
        view: Array = np.ndarray(entry.saved.shape, entry.saved.dtype, memory, member.layout.address, strides)
        np.copyto(view, entry.saved)
        is_in_place = member.old_base() == ("", memory.ctypes.data)
        values[member.index] = entry.old if is_in_place else entry.wrap(view)
    return values


def _reusable_memory(members: list[_Member], size: int, claims: _Claims) -> Array | None:
    """The bytes of an old array that holds all the others, such as a flat buffer, which the user may refer to."""
    # If several would do, the program is likeliest to use the one to which it has the most references.
    for member in sorted(members, key=lambda it: (it.entry.priority, sys.getrefcount(it.entry.old)), reverse=True):
        base = member.old_base()
        if base is None or member.entry.saved.nbytes != size:
            continue
        old = member.entry.old_array()
        if old.flags.forc and old.flags.writeable and claims.take(base[0], base[1], base[1] + size):
            return np.asarray(old).ravel(order="K").view(np.uint8)
    return None


def _new_on_accelerator(member: _Member) -> Any:
    saved = to_torch(member.entry.saved.copy())
    strides = [max(1, stride // member.layout.itemsize) for _, stride in member.layout.axes]
    return saved.new_empty_strided(saved.shape, strides, device=member.entry.device).copy_(saved)


def _new_memory(members: list[_Member], size: int) -> Array:
    widest = max(members, key=lambda member: member.entry.saved.dtype.alignment)
    padding = -widest.layout.address % widest.entry.saved.dtype.alignment
    return np.zeros(padding + size, np.uint8)[padding:]
