"""Notes where a worker's program first asks for its rank, for instep/_checks/rank.py.

`instep_rank.pth` imports this as each of a worker's interpreters starts, since a program may read `RANK` before it
imports instep, or in a child that never does. So it is outside the package, and loads no library.
"""

import contextlib
import ctypes
import functools
import mmap
import os
import sys
from typing import Any

import _instep_rendezvous

_RANK = "RANK"
_ACCESSORS = {"get", "getenv", "__contains__", "__getattr__", "get_rank", "get_local_rank", "process_index"}
"""These functions pass the rank on to their caller."""
_OWN_USE = {
    *("torch", "accelerate", "transformers", "torchmetrics"),
    *("lightning", "lightning_fabric", "lightning_utilities", "pytorch_lightning"),
}
"""These packages read the rank whatever the program does with it, except in `_DATA_BY_RANK`."""
_CHECK_OF_GROUPS = "instep.torch._groups.processes"
_DATA_BY_RANK = {
    ("accelerate.accelerator", "prepare_data_loader"): "accelerator.prepare(loader)",
    ("accelerate.utils.random", "set_seed"): "set_seed(device_specific=True)",
}
_PLACE_BYTES = 512
_VARIABLE = "INSTEP_RANK_READER"
"""Tells a child that is not forked where the place is kept."""
_NAME = "rank-reader-of-instep"
_LAUNCH = os.environ.get("INSTEP_LAUNCH")


def _shared_place() -> mmap.mmap:
    """The first interpreter of a launch makes it, and keeps it open, also through an `exec`."""
    launch = f"{os.environ.get('INSTEP_AGENT')} {_LAUNCH}"
    theirs, _, path = os.environ.get(_VARIABLE, "").rpartition("|")
    # That process may have ended, and another may have its number.
    with contextlib.suppress(FileNotFoundError, PermissionError):
        if theirs == launch and _NAME in os.readlink(path):
            with open(path, "r+b") as file:
                return mmap.mmap(file.fileno(), _PLACE_BYTES)
    # conda's Python has no `os.memfd_create`, and the native module can't be loaded without the package.
    own = ctypes.CDLL(None).memfd_create(_NAME.encode(), 0)
    os.ftruncate(own, _PLACE_BYTES)
    os.environ[_VARIABLE] = f"{launch}|/proc/{os.getpid()}/fd/{own}"
    return mmap.mmap(own, _PLACE_BYTES)


_place = mmap.mmap(-1, _PLACE_BYTES) if _LAUNCH is None else _shared_place()
_watched_classes: set[type] = set()


def reader() -> str | None:
    """Where the rank was first asked for, in any process of this worker."""
    return _place[:].rstrip(b"\0").decode(errors="replace") if _place[0] else None


def _note_read() -> None:
    """Called by the function that has been asked for the rank."""
    if _place[0]:
        return
    frame = sys._getframe(2)
    while frame.f_code.co_name in _ACCESSORS and frame.f_back:
        frame = frame.f_back
    module = str(frame.f_globals.get("__name__"))
    place = _DATA_BY_RANK.get((module, frame.f_code.co_name))
    if place is None and module.partition(".")[0] not in _OWN_USE and module != _CHECK_OF_GROUPS:
        place = f"{frame.f_code.co_filename}, line {frame.f_lineno}"
    if place is not None:
        _note(place)


def _note(place: str) -> None:
    if not _place[0]:
        _place[:] = os.fsencode(place)[-_PLACE_BYTES:].ljust(_PLACE_BYTES, b"\0")


def _watch_libraries() -> None:
    """A library reads the environment as it is loaded, and again to learn its rank."""
    for module, name, watch in (
        ("torch.distributed", "ProcessGroup", _watch_group),
        ("torch.utils.data.distributed", "DistributedSampler", _watch_sampler),
        ("accelerate.state", "PartialState", _watch_accelerate),
        ("accelerate.state", "AcceleratorState", _watch_accelerate),
    ):
        kind = getattr(sys.modules.get(module), name, None)
        if kind is not None and kind not in _watched_classes:
            _watched_classes.add(kind)
            watch(kind)


def _watch_group(kind: Any) -> None:
    """`get_rank` calls this method, under whatever name the program has imported it."""
    original = kind.rank

    def rank(group: object) -> Any:
        _note_read()
        return original(group)

    kind.rank = rank


def _watch_sampler(kind: Any) -> None:
    """Whichever rank it is given, every worker has the same."""
    original = kind.__init__

    @functools.wraps(original)
    def __init__(*args: Any, **options: Any) -> None:
        _note("DistributedSampler")
        original(*args, **options)

    kind.__init__ = __init__


def _watch_accelerate(kind: Any) -> None:
    def read(state: object) -> Any:
        _note_read()
        if "process_index" not in vars(state):
            raise AttributeError("process_index")
        return vars(state)["process_index"]

    def write(state: object, value: int) -> None:
        vars(state)["process_index"] = value

    kind.process_index = property(read, write)


# `torch.compile` then calls these as it traces a read of the environment, and doesn't look inside them.
vars(_note_read)["_dynamo_marked_constant"] = vars(_watch_libraries)["_dynamo_marked_constant"] = True


class _WatchedEnvironment(os._Environ):  # type: ignore[type-arg]
    def __getitem__(self, name: str) -> Any:
        # A name in the source is interned, and one from a walk over the whole environment is not.
        if name is _RANK:
            _note_read()
        _watch_libraries()
        if name in _instep_rendezvous.VARIABLES:
            _instep_rendezvous.replace_server()
        return super().__getitem__(name)


if _LAUNCH is not None:
    os.environ.__class__ = _WatchedEnvironment
    _watch_libraries()
