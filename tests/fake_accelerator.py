"""A PyTorch device named "fake", which counts the bytes that cross to and from it, and the times that the host waits.

Importing this changes PyTorch for good, so only a worker's process may. Its tensors are plain ones, and each operation
runs the CPU's kernel on their memory. As on a GPU, host code that reads `data_ptr()` crashes, operands must be on one
device, and a non-blocking copy to the host has not happened until its stream is synchronized.
"""

import collections
import contextlib
import ctypes
import functools
import threading

import torch
from torch.utils import _pytree, backend_registration, dlpack

counts = collections.Counter()
"""`to host` and `to device` in bytes, and `waits` of the main thread."""

_CPU, _EXTENSION = 1, 12
_UNMAPPED = 1 << 55
_aten = torch.ops.aten
_local = threading.local()
_pointer = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)(
    ("PyCapsule_GetPointer", ctypes.pythonapi)
)


class _Header(ctypes.Structure):
    _fields_ = ("data", ctypes.c_uint64), ("device_type", ctypes.c_int32)


def _relabelled(tensor, device_type):
    """The same memory as a tensor of the other device."""
    capsule = dlpack.to_dlpack(tensor)
    header = _Header.from_address(_pointer(capsule, b"dltensor"))
    header.data, header.device_type = header.data and header.data ^ _UNMAPPED, device_type
    return dlpack.from_dlpack(capsule)


def _wait():
    counts["waits"] += threading.current_thread() is threading.main_thread()


class Stream:
    def __init__(self, device=None):
        self.pending = []

    def record_event(self):
        return object()

    def wait_event(self, event):
        pass

    def synchronize(self):
        _wait()
        while self.pending:
            target, source = self.pending.pop(0)
            target.copy_(source)


class _Module(backend_registration._DummyBackendModule):
    Stream = Stream
    _default = Stream()

    def get_amp_supported_dtype(self):
        return [torch.float16, torch.bfloat16]

    def set_device(self, device):
        pass

    def current_stream(self, device=None):
        return getattr(_local, "stream", self._default)

    @contextlib.contextmanager
    def stream(self, stream):
        before, _local.stream = self.current_stream(), stream
        yield
        _local.stream = before


def _copy(target, source, non_blocking=False):
    to, of = (each if each.is_cpu else _relabelled(each, _CPU) for each in (target, source))
    if target.is_cpu != source.is_cpu:
        counts["to host" if target.is_cpu else "to device"] += target.nbytes
        if not non_blocking:
            torch.fake.current_stream().synchronize()
        elif target.is_cpu:
            torch.fake.current_stream().pending.append((to, of))
            return target
    to.copy_(of)
    return target


def _run_on_the_cpu(op, *args, **options):
    originals = {}

    def to_host(value):
        if isinstance(value, torch.Tensor) and not value.is_cpu:
            view = _relabelled(value, _CPU)
            originals[id(view)] = value
            return view
        if isinstance(value, torch.Tensor) and value.dim() and "index" not in op.name():
            raise RuntimeError(f"{op} expected all tensors to be on the same device")
        return torch.device("cpu") if isinstance(value, torch.device) else value

    def to_device(value):
        if isinstance(value, bool | int | float):
            _wait()
        if not isinstance(value, torch.Tensor):
            return value
        return originals[id(value)] if id(value) in originals else _relabelled(value, _EXTENSION)

    args, options = _pytree.tree_map(to_host, (args, options))
    # A number that PyTorch has wrapped as a tensor arrives as a number again.
    kinds = [str(each.type) for each in op._schema.arguments]
    if any(kind == "Tensor" and isinstance(it, int | float) for kind, it in zip(kinds, args, strict=False)):
        op = getattr(torch, op.overloadpacket.__name__)
    return _pytree.tree_map(to_device, op(*args, **options))


def _as_on_the_cpu(op):
    """For an operation that reads no element."""
    return lambda *args: op.redispatch(torch._C.DispatchKeySet(torch._C.DispatchKey.CPU), *args)


backend_registration._setup_privateuseone_for_python_backend("fake", _Module())
_fallback, _library = torch.library.Library("_", "IMPL"), torch.library.Library("aten", "IMPL")
_fallback.fallback(_run_on_the_cpu, "PrivateUse1")
_library.impl("copy_", _copy, "PrivateUse1")
for _name in "as_strided", "view", "_reshape_alias", "unfold":
    _library.impl(_name, _as_on_the_cpu(getattr(_aten, _name).default), "PrivateUse1")
# PyTorch would express these through their `out=` forms, which resize a tensor.
for _name in torch._C._dispatch_get_registrations_for_dispatch_key("CompositeExplicitAutograd"):
    _packet, _, _overload = _name.removeprefix("aten::").partition(".")
    if _packet in ("arange", "convolution", "convolution_backward", "native_layer_norm", "abs", "isinf"):
        _op = getattr(getattr(_aten, _packet), _overload or "default")
        _library.impl(_op, functools.partial(_run_on_the_cpu, _op), "PrivateUse1")
torch.autograd.set_multithreading_enabled(False)
