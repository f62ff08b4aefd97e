"""Any DLPack tensor as a NumPy array, also the two kinds that NumPy turns down: bfloat16, and those on a device."""

import ctypes
from typing import Any

import numpy as np

from .._errors import UnsupportedType
from .tensors import Array, numpy_dtype

_CPU = 1
_UINT, _BFLOAT = 1, 4


class _Header(ctypes.Structure):
    """The start of DLPack's `DLTensor`."""

    _fields_ = (
        ("data", ctypes.c_void_p),
        ("device", ctypes.c_int32 * 2),
        ("ndim", ctypes.c_int32),
        ("type_code", ctypes.c_uint8),
    )


_capsule_pointer = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)(
    ("PyCapsule_GetPointer", ctypes.pythonapi)
)


class _Relabelled:
    """Exports a tensor in host memory, with bfloat16 passed off as uint16."""

    def __init__(self, tensor: Any) -> None:
        on_host = tensor.__dlpack_device__()[0] == _CPU
        self._capsule = tensor.__dlpack__() if on_host else tensor.__dlpack__(dl_device=(_CPU, 0), copy=True)
        header = _Header.from_address(_capsule_pointer(self._capsule, b"dltensor"))
        self.is_bfloat16 = header.type_code == _BFLOAT
        if self.is_bfloat16:
            header.type_code = _UINT

    def __dlpack__(self, **_: Any) -> Any:
        return self._capsule

    def __dlpack_device__(self) -> tuple[int, int]:
        return _CPU, 0


def from_dlpack(tensor: Any, name: str) -> Array:
    try:
        try:
            return np.from_dlpack(tensor)
        except (BufferError, RuntimeError):
            relabelled: Any = _Relabelled(tensor)
            array = np.from_dlpack(relabelled)
            return array.view(numpy_dtype("bfloat16")) if relabelled.is_bfloat16 else array
    except (AttributeError, BufferError, RuntimeError, TypeError, ValueError) as error:
        raise UnsupportedType(f'"{name}" can\'t be read through DLPack: {error}') from error
