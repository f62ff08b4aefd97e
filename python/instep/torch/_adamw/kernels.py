"""Hands tensors to the kernel of their device: the native one, Triton's, or plain PyTorch operations."""

import contextlib
import functools
import math
import warnings
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch

from ... import _native
from ..._errors import UnsupportedType, UsageError
from . import bins, native_kernels, plain

Columns = Sequence[Sequence[torch.Tensor]]
"""Lists of equal length. The tensors at one index are a row, of one shape, whose elements belong together."""
_TYPES = torch.float32, torch.bfloat16, torch.float16, torch.float64
_SUBNORMAL = math.ulp(0.0)


class _Batch:
    """Dense tensors of one device, with one type in each column."""

    def __init__(self, columns: Columns, table: Any) -> None:
        """The table has each row's number of elements and its addresses. It is `None` if the tensors have none."""
        self.columns = columns
        self.device, self.types = columns[0][0].device, [column[0].dtype for column in columns]
        if odd := [each for each in self.types if each not in _TYPES]:
            raise UnsupportedType(f"instep.torch.AdamW takes floating-point tensors of 16 bits or more, not {odd[0]}")
        self.kernels = None if table is None else _kernels_for(self.device, *self.types)
        self._table = table

    def tables(self) -> list[Any]:
        """Rows that share memory are taken in turn."""
        table = self._table.reshape(-1, len(self.columns) + 1)
        counts, starts = table[table[:, 1].argsort(), :2].T
        overlaps = (starts[:-1] + counts[:-1] * self.types[0].itemsize > starts[1:]).any()
        return list(table[:, None]) if overlaps else [table]


@contextlib.contextmanager
def _batches(columns: Columns, *, writes: bool) -> Iterator[list[_Batch]]:
    copies: list[tuple[torch.Tensor, torch.Tensor]] = []
    table = _native.table_of(columns)
    with keeping_subnormals():
        yield _sort(columns, copies) if table is None else [_Batch(columns, table)]
    for view, copy in copies if writes else ():
        # An expanded gradient can't be written, and has not changed.
        if 0 not in view.stride():
            view.copy_(copy)


def _sort(columns: Columns, copies: list[tuple[torch.Tensor, torch.Tensor]]) -> list[_Batch]:
    """A tensor that is not dense in the order of its row's first is copied, and added to `copies` with its copy."""
    found: dict[tuple[Any, ...], list[Sequence[torch.Tensor]]] = defaultdict(list)
    for row in zip(*columns, strict=True):
        first = row[0]
        for each in row:
            if each.shape != first.shape or each.device != first.device or each.layout is not torch.strided:
                raise UsageError(f"{_described(first)} has a gradient or a moment that is {_described(each)}")
        if not all(each.is_contiguous() for each in row):
            axes = sorted(range(first.dim()), key=first.stride, reverse=True)
            views = [each.permute(axes) for each in row]
            row = tuple(view.contiguous() for view in views)
            copies += [(view, copy) for view, copy in zip(views, row, strict=True) if copy is not view]
        if first.numel():
            has_addresses = all(map(_has_address, row))
            found[(has_addresses, first.device, *[each.dtype for each in row])].append(row)
    return [
        _Batch(list(zip(*rows, strict=True)), _table_of(rows) if has_addresses else None)
        for (has_addresses, *_), rows in found.items()
    ]


def _has_address(tensor: torch.Tensor) -> bool:
    """A subclass with its own operations may keep its elements anywhere."""
    return type(tensor).__torch_dispatch__ is torch.Tensor.__torch_dispatch__ and bool(tensor.data_ptr())


def _table_of(rows: Columns) -> Any:
    return np.array([[row[0].numel(), *[each.data_ptr() for each in row]] for row in rows], np.int64)


def _described(tensor: torch.Tensor) -> str:
    return f"a {tensor.layout} tensor of shape {tuple(tensor.shape)} on {tensor.device}"


@contextlib.contextmanager
def keeping_subnormals() -> Iterator[None]:
    """A program or a library may have this thread flush them to zero. The kernel's threads inherit its mode."""
    is_flushing = _SUBNORMAL + _SUBNORMAL == 0
    if is_flushing:
        torch.set_flush_denormal(False)
    try:
        yield
    finally:
        if is_flushing:
            torch.set_flush_denormal(True)


def _kernels_for(device: torch.device, *types: torch.dtype) -> Any:
    """A module with `step`, `scale` and `squares`, or `None`."""
    if device.type == "cpu":
        return native_kernels
    module = _load_triton(device) if device.type == "cuda" else None
    return module if module and module.takes(*types) else None


@functools.cache
def _load_triton(device: torch.device) -> Any:
    """`None` if it can't build the kernels here, as without a C compiler, or if they lack the CPU's bits."""
    try:
        from . import triton_kernels

        if _trial(triton_kernels, device) != _trial(native_kernels, torch.device("cpu")):
            raise ArithmeticError("its kernels round otherwise than the CPU's")
    except Exception as error:
        warnings.warn(
            f"instep.torch.AdamW has the same results without Triton, but is slow: {error!r}\n"
            "hint: it needs a C compiler, and Triton 3.6 or later, which comes with PyTorch 2.10",
            stacklevel=1,
        )
        return None
    return triton_kernels


def _trial(kernels: Any, device: torch.device) -> tuple[bytes, float]:
    """Runs each kernel on whole blocks and a part of one. Some numbers are subnormal, which older Tritons flush."""
    with np.errstate(under="ignore"):
        numbers = np.exp2(np.random.default_rng(0).uniform(-150, 0, (4, 8200))).astype(np.float32)
    values = torch.tensor(numbers, device=device)
    table, kind = _table_of([values.unbind()]), values.dtype
    kernels.step(np.pad(table, [(0, 0), (0, 1)]), device, kind, kind, (0.9, 0.1, 0.99, 0.01, 1e-30, 0.999, 0.1, 3.0))
    kernels.scale(table[:, :2], device, kind, 0.3)
    return values.numpy(force=True).tobytes(), bins.norm_of(kernels.squares(table[:, :2], device, kind))


def step(columns: Columns, constants: plain.Constants) -> None:
    """The columns are the parameters, their gradients, both moments, and for AMSGrad the maxima."""
    with _batches(columns, writes=True) as batches:
        for kind, gradients, *moments in (batch.types for batch in batches):
            if set(moments) != {kind} or (kind == torch.float64) != (gradients == torch.float64):
                raise UnsupportedType(f"a parameter of {kind} has a gradient of {gradients}, and moments of {moments}")
        for batch in batches:
            kind, gradients, *moments = batch.types
            if batch.kernels:
                for table in batch.tables():
                    padding = np.zeros((len(table), 3 - len(moments)), np.int64)
                    batch.kernels.step(np.hstack([table, padding]), batch.device, kind, gradients, constants)
            else:
                rounded = constants if kind == torch.float64 else np.array(constants, np.float32).tolist()
                for row in zip(*batch.columns, strict=True):
                    plain.step(row, plain.Constants(*rounded))


def scale(tensors: Sequence[torch.Tensor], factor: float) -> None:
    """`factor` is a float32."""
    with _batches([tensors], writes=True) as batches:
        for batch in batches:
            if batch.kernels:
                for table in batch.tables():
                    batch.kernels.scale(table, batch.device, *batch.types, factor)
            else:
                for tensor in batch.columns[0]:
                    plain.scale(tensor, factor)


def squares(tensors: Sequence[torch.Tensor]) -> bins.Sums:
    """The sum of the squares of all elements. Those of float64 are first rounded to float32."""
    sums = bins.zeros()
    with _batches([tensors], writes=False) as batches:
        for batch in batches:
            if batch.kernels:
                for table in batch.tables():
                    sums += batch.kernels.squares(table, batch.device, *batch.types)
            else:
                for tensor in batch.columns[0]:
                    plain.add_squares(sums, tensor)
    return sums
