"""A PyTorch device named "fake", which counts the bytes that cross to and from it, and the times that the host waits.

Importing this changes PyTorch for good, so only a worker's process may. Its tensors are plain ones, and each operation
runs the CPU's kernel on their memory. As on a GPU, host code that reads `data_ptr()` crashes, operands must be on one
device, and a non-blocking copy to the host has not happened until the host has waited for it.

Operations run at once, so no race between streams can give a wrong value. Each stream has a vector clock instead. Any
use of memory that a GPU would leave unordered is an error. `faults` lists those, since not all reach the loop.
"""

import collections
import contextlib
import ctypes
import functools
import itertools
import operator
import sys
import threading
import traceback

import torch
from torch.utils import _pytree, backend_registration, dlpack

counts = collections.Counter()
"""The main thread's `waits`, and bytes `to host` and `to device`. Some are `not pinned` or `in the background`."""
uncounted_streams = []
faults = []
memory = {"capacity": 1 << 40, "allocated": 0, "peak": 0}
pinned = {}
"""The start and the end of each registered range."""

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


_lock = threading.RLock()
_host_clock = collections.Counter()
"""For each stream, the last of its operations that the host has waited for."""
_streams = []
_Transfer = collections.namedtuple("_Transfer", "stream time address landing")
_transfers = []
"""The non-blocking copies that the host has not waited for. One to the host lands only then."""


def _fault(text):
    faults.append(f"{text}\n{''.join(traceback.format_stack(limit=12))}")
    print(faults[-1], file=sys.stderr)
    raise RuntimeError(text)


def _wait_for(clock):
    counts["waits"] += threading.current_thread() is threading.main_thread()
    with _lock:
        _host_clock.update(clock - _host_clock)
        for target, source in [it.landing for it in _transfers if it.landing and it.time <= _host_clock[it.stream]]:
            target.copy_(source)
        _transfers[:] = [it for it in _transfers if it.time > _host_clock[it.stream]]


def is_reading_the_host():
    """Whether a non-blocking copy to the device may still be under way."""
    return any(it.landing is None for it in _transfers)


class Event:
    def record(self, stream=None):
        with _lock:
            self.clock = (stream or torch.fake.current_stream()).clock.copy()

    def synchronize(self):
        _wait_for(self.clock)


class Stream:
    def __init__(self, device=None, priority=0):
        self.clock = collections.Counter()
        """For each stream, the last of its operations that this one's next comes after."""
        _streams.append(self)

    def record_event(self):
        event = Event()
        event.record(self)
        return event

    def wait_event(self, event):
        with _lock:
            self.clock |= event.clock

    def wait_stream(self, stream):
        self.wait_event(stream.record_event())

    def synchronize(self):
        self.record_event().synchronize()

    def follows(self, times):
        return all(it is self or time <= max(self.clock[it], _host_clock[it]) for it, time in times.items())

    def launch(self, name, read, written):
        with _lock:
            self.clock[self] += 1
            now = self.clock[self]
            for tensor, is_written in [(it, False) for it in read] + [(it, True) for it in written]:
                if tensor.numel():
                    use = _use_of(tensor)
                    if not self.follows(use.write) or (is_written and not self.follows(use.uses)):
                        _fault(f"{name} races with another stream")
                    use.uses[self] = now
                    use.write = {self: now} if is_written else use.write
            return now


class _Use:
    """Of one storage. As in PyTorch's allocator, its memory goes back to the stream that it was made on."""

    def __init__(self, size):
        self.size, self.owner, self.write, self.uses, self.recorded = size, torch.fake.current_stream(), {}, {}, set()
        memory["allocated"] += size
        memory["peak"] = max(memory["peak"], memory["allocated"])

    def __del__(self):
        memory["allocated"] -= self.size
        if not self.owner.follows({it: time for it, time in self.uses.items() if it not in self.recorded}):
            _fault("memory is freed while another stream may use it")


def _use_of(tensor):
    storage = tensor.untyped_storage()
    if not hasattr(storage, "use"):
        storage.use = _Use(storage.nbytes())
    return storage.use


class _Runtime:
    """What `torch.cuda.cudart()` has. A test may set `error`."""

    error = 0

    def cudaHostRegister(self, address, size, flags):
        if any(address < end and start < address + size for start, end in pinned.items()):
            _fault("memory is registered twice")
        if not self.error:
            pinned[address] = address + size
        return self.error

    def cudaHostUnregister(self, address):
        if any(address <= it.address < pinned[address] for it in _transfers):
            _fault("memory is unregistered during a copy")
        del pinned[address]

    def cudaGetErrorString(self, error):
        return "operation not supported"


class _Module(backend_registration._DummyBackendModule):
    Stream, Event = Stream, Event
    _default, _runtime = Stream(), _Runtime()

    def cudart(self):
        return self._runtime

    def mem_get_info(self, device):
        return memory["capacity"] - memory["allocated"], memory["capacity"]

    def memory_reserved(self, device):
        return memory["allocated"]

    def max_memory_allocated(self, device):
        return memory["peak"]

    def get_amp_supported_dtype(self):
        return [torch.float16, torch.bfloat16]

    def synchronize(self, device=None):
        with _lock:
            clock = functools.reduce(operator.or_, (it.clock for it in _streams))
        _wait_for(clock)

    def set_device(self, device):
        pass

    def current_stream(self, device=None):
        return getattr(_local, "stream", self._default)

    @contextlib.contextmanager
    def stream(self, stream):
        before, _local.stream = self.current_stream(), stream
        try:
            yield
        finally:
            _local.stream = before


def _copy(target, source, non_blocking=False):
    to, of = (each if each.is_cpu else _relabelled(each, _CPU) for each in (target, source))
    stream = torch.fake.current_stream()
    now = stream.launch("a copy", [source] * (not source.is_cpu), [target] * (not target.is_cpu))
    if target.is_cpu != source.is_cpu:
        counts["to host" if target.is_cpu else "to device"] += target.nbytes * (stream not in uncounted_streams)
        counts["in the background"] += target.nbytes * (stream is not torch.fake._default)
        address = (target if target.is_cpu else source).data_ptr()
        ends = [end for start, end in list(pinned.items()) if start <= address < end]
        counts["not pinned"] += target.nbytes * (not ends)
        if ends and address + target.nbytes > ends[0]:
            raise RuntimeError("a copy begins in a registered range and ends outside it")
        if not non_blocking:
            stream.synchronize()
        else:
            with _lock:
                _transfers.append(_Transfer(stream, now, address, (to, of.clone()) if target.is_cpu else None))
            if target.is_cpu:
                return target
    to.copy_(of)
    return target


@functools.cache
def _arguments(op):
    """The name and the type of each, and whether it is written."""
    return [(it.name, str(it.type), bool(it.alias_info and it.alias_info.is_write)) for it in op._schema.arguments]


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
            stream.synchronize()
        if not isinstance(value, torch.Tensor):
            return value
        if id(value) in originals:
            return originals[id(value)]
        made = _relabelled(value, _EXTENSION)
        stream.launch(name, [], [made])
        return made

    stream, name = torch.fake.current_stream(), op.name()
    names, kinds, writes = zip(*_arguments(op), strict=True)
    given = dict(zip(names, args, strict=False)) | options
    written = [given.get(it) for it in itertools.compress(names, writes)]
    args, options = _pytree.tree_map(to_host, (args, options))
    stream.launch(name, originals.values(), [it for it in written if isinstance(it, torch.Tensor) and not it.is_cpu])
    # A number that PyTorch has wrapped as a tensor arrives as a number again.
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
torch.Tensor.record_stream = lambda tensor, stream: _use_of(tensor).recorded.add(stream)
torch.autograd.set_multithreading_enabled(False)
