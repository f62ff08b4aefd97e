"""Other libraries' tensors as NumPy arrays, and back. PyTorch is used only if the user has imported it."""

import sys
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from .._errors import UnsupportedType
from .view import is_distributed, local_part

Array = NDArray[Any]
Convert = Callable[[Array], Any]
K = TypeVar("K")

_INTEGER_OF_SIZE = {1: "int8", 2: "int16"}


def is_torch(value: object) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.Tensor)


def wait_for_device(device: Any) -> None:
    """Waits for every stream of a PyTorch device. A read waits only for the current one, and host memory for none."""
    backend: Any = getattr(sys.modules["torch"], device.type, None)
    if device.type != "cpu" and hasattr(backend, "synchronize"):
        backend.synchronize(device)


class Layout(NamedTuple):
    """Where the elements of an array, or of a tensor's local part, lie. crates/python/src/sharing.rs has its rules."""

    device: str
    """Names the address space, and is empty for host memory."""
    address: int
    """Of the first element."""
    itemsize: int
    axes: tuple[tuple[int, int], ...]
    """Each axis's extent, and its stride in bytes, which is zero if the extent is one."""

    @classmethod
    def of(cls, value: Any) -> "Layout":
        if isinstance(value, np.ndarray):
            device, address, strides = "", value.ctypes.data, list(value.strides)
        else:
            value = local_part(value)
            device = "" if value.device.type == "cpu" else str(value.device)
            address, strides = value.data_ptr(), [stride * value.itemsize for stride in value.stride()]
        axes = tuple((extent, stride if extent > 1 else 0) for extent, stride in zip(value.shape, strides, strict=True))
        return cls(device, address, value.itemsize, axes)

    @property
    def start(self) -> int:
        """The lowest address of any element."""
        return self.address + sum((extent - 1) * min(stride, 0) for extent, stride in self.axes)

    @property
    def end(self) -> int:
        """The address just past the highest element."""
        return self.address + sum((extent - 1) * max(stride, 0) for extent, stride in self.axes) + self.itemsize

    def may_overlap_itself(self) -> bool:
        """Whether two of its own elements may be the same memory, as in a broadcast or a sliding window."""
        inner_bytes = self.itemsize
        for stride, extent in sorted((abs(stride), extent) for extent, stride in self.axes if extent > 1):
            if stride < inner_bytes:
                return True
            inner_bytes += (extent - 1) * stride
        return False

    def is_contiguous(self) -> bool:
        """Whether the elements lie end to end in C order."""
        inner_bytes = self.itemsize
        for extent, stride in reversed(self.axes):
            if extent > 1 and stride != inner_bytes:
                return False
            inner_bytes *= extent
        return True


def locked_owner(value: Any) -> Array | None:
    """The array that owns a NumPy array's memory, if the program has made it read-only."""
    while isinstance(value, np.ndarray) and not value.flags.owndata:
        value = value.base
    return value if isinstance(value, np.ndarray) and not value.flags.writeable else None


def overlapping(layouts: Mapping[K, Layout]) -> list[list[K]]:
    """Each run of two or more arrays whose address ranges overlap."""
    filled = [key for key, layout in layouts.items() if all(extent for extent, _ in layout.axes)]
    runs: list[list[K]] = []
    reach = ("", 0)
    for key in sorted(filled, key=lambda key: (layouts[key].device, layouts[key].start)):
        layout = layouts[key]
        if (layout.device, layout.start) >= reach:
            runs.append([])
        runs[-1].append(key)
        reach = max(reach, (layout.device, layout.end))
    return [run for run in runs if len(run) > 1]


def adopt_layouts(module: Any, state: Mapping[str, Any], *, with_buffers: bool = True) -> None:
    """Gives a PyTorch module's tensors the memory of those in a restored state, wherever they did not fit in place.

    `weight.data = ...` in `apply` may change a weight's strides, or whose memory it shares. The module's own
    `load_state_dict` copies only the values.
    """
    own = {id(tensor) for tensor in (*module.parameters(), *(module.buffers() if with_buffers else ()))}
    for name, tensor in module.state_dict(keep_vars=True).items():
        saved: Any = state.get(name)
        if id(tensor) not in own or not is_torch(saved) or is_distributed(tensor):
            continue
        is_alike = (saved.shape, saved.dtype, saved.device) == (tensor.shape, tensor.dtype, tensor.device)
        if is_alike and Layout.of(saved) != Layout.of(tensor):
            tensor.data = saved


def is_torch_module(value: object) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.nn.Module)


def check_not_masked(array: Array, what: str) -> None:
    if type(array) is not np.ndarray and isinstance(array, np.ma.MaskedArray):
        raise UnsupportedType(
            f"{what} is a masked array, whose mask would be lost\n"
            "hint: use its `filled()`, and keep the mask in an array of its own"
        )


def numpy_dtype(dtype: Any) -> np.dtype[Any]:
    """The NumPy type for a PyTorch type or a name, bfloat16 and the 8-bit floats included."""
    if type(dtype).__module__ == "torch":
        dtype = str(dtype).removeprefix("torch.")
    try:
        return np.dtype(dtype)  # type: ignore[no-any-return]
    except TypeError:
        import ml_dtypes

        if not isinstance(dtype, str) or not hasattr(ml_dtypes, dtype):
            raise UnsupportedType(f"{dtype!r} is not a type that NumPy can hold") from None
        return np.dtype(getattr(ml_dtypes, dtype))  # type: ignore[no-any-return]


def from_torch(tensor: Any, name: str) -> Array:
    """A view of a tensor's local part in host memory, or a copy of one on an accelerator."""
    torch, tensor = sys.modules["torch"], local_part(tensor)
    try:
        if tensor.itemsize <= 2 and tensor.is_floating_point() and tensor.dtype != torch.float16:
            bits = tensor.detach().view(getattr(torch, _INTEGER_OF_SIZE[tensor.itemsize]))
            return bits.numpy(force=True).view(numpy_dtype(tensor.dtype))  # type: ignore[no-any-return]
        return tensor.numpy(force=True)  # type: ignore[no-any-return]
    except (TypeError, RuntimeError) as error:
        raise UnsupportedType(f'"{name}" is not a dense tensor with data: {error}') from None


def to_torch(array: Array, device: Any = "cpu") -> Any:
    """A tensor that shares the memory of a writable array, unless it goes to an accelerator."""
    import torch

    if array.dtype.type.__module__ == "ml_dtypes":
        bits = torch.from_numpy(array.view(_INTEGER_OF_SIZE[array.itemsize]))
        return bits.view(getattr(torch, array.dtype.name)).to(device)
    return torch.from_numpy(array).to(device)


def to_numpy(tensor: Any, name: str) -> tuple[Array, Convert | None]:
    """The tensor as an array, and what turns a result back into the same kind of thing."""
    if isinstance(tensor, np.ndarray):
        check_not_masked(tensor, f'"{name}"')
        return (tensor if tensor.dtype.isnative else tensor.astype(tensor.dtype.newbyteorder())), None
    if is_torch(tensor):
        if is_distributed(tensor):
            raise UnsupportedType(f'"{name}" is a DTensor\nhint: submit its full_tensor(), or its to_local()')
        return from_torch(tensor, name), partial(to_torch, device=tensor.device)
    if isinstance(tensor, np.generic):
        return np.asarray(tensor), lambda result: result[()]
    if isinstance(tensor, int | float):
        return np.asarray(tensor), np.ndarray.item
    if hasattr(tensor, "__dlpack__"):
        from .dlpack import from_dlpack

        namespace = getattr(tensor, "__array_namespace__", None)
        return from_dlpack(tensor, name), namespace().asarray if namespace else None
    raise UnsupportedType(
        f'"{name}" is a {type(tensor).__name__}; submit a NumPy, PyTorch or DLPack tensor, or a number'
    )
