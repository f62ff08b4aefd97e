"""Refuses a program that asks for its rank and ignores the samples that the job deals it.

The launcher gives every worker rank 0, so such a program has the same batches on all workers, and again after each
restart. Importing this module begins to watch the places where a rank can be read. See journal/scripts-from-ddp.md.
"""

import copy
import mmap
import os
import sys
from collections.abc import Callable
from typing import Any

from .._errors import UsageError
from .._native import note_wrong_arguments

_RANK = "RANK"
_ACCESSORS = {"get", "getenv", "__contains__", "__getattr__", "get_rank", "get_local_rank", "process_index"}
"""These functions pass the rank on to their caller."""
_OWN_USE = {
    *("torch", "accelerate", "transformers", "torchmetrics"),
    *("lightning", "lightning_fabric", "lightning_utilities", "pytorch_lightning"),
}
"""These packages read the rank whatever the program does with it, except in `_DATA_BY_RANK`."""
_DATA_BY_RANK = {
    ("torch.utils.data.distributed", "__init__"): "DistributedSampler",
    ("accelerate.accelerator", "prepare_data_loader"): "accelerator.prepare(loader)",
    ("accelerate.utils.random", "set_seed"): "set_seed(device_specific=True)",
}
_PLACE_BYTES = 512

_place = mmap.mmap(-1, _PLACE_BYTES)
"""Where the rank was first asked for. It is shared memory, since a loader's process may be the one that asks."""
_watched_classes: set[type] = set()


class DealtSamples:
    """Whether the loops of one job have read any of their samples."""

    def __init__(self) -> None:
        self.are_read = False

    def watched(self, samples: list[int]) -> list[int]:
        """The list for `step.samples`. It is a plain one unless `are_ignored` has to judge the step."""
        return _WatchedSamples(samples, self) if _place[0] and samples and not self.are_read else samples


class _WatchedSamples(list[int]):
    """Notes every use but `len`, which only gives the size of a batch that comes from elsewhere."""

    def __init__(self, samples: list[int], dealt: DealtSamples) -> None:
        super().__init__(samples)
        self.dealt = dealt

    def __copy__(self) -> "_WatchedSamples":
        return _WatchedSamples(super().copy(), self.dealt)

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (self.copy(),)

    def __radd__(self, other: list[int]) -> list[int]:
        return other + self.copy()


def _noting(method: Callable[..., Any]) -> Callable[..., Any]:
    def call(samples: _WatchedSamples, *args: Any, **options: Any) -> Any:
        samples.dealt.are_read = True
        return method(samples, *args, **options)

    return call


for _name in "__add__ __contains__ __getitem__ __iter__ __mul__ __repr__ __reversed__ copy count index pop".split():
    setattr(_WatchedSamples, _name, _noting(getattr(list, _name)))


def unread_copy(samples: list[int]) -> list[int]:
    """A copy that doesn't count as reading them."""
    return copy.copy(samples)


def are_ignored(samples: list[int]) -> bool:
    """Called as a step ends, with its `step.samples`."""
    return isinstance(samples, _WatchedSamples) and not samples.dealt.are_read


def ignored_samples_error() -> UsageError:
    place = _place[:].rstrip(b"\0").decode(errors="replace")
    note_wrong_arguments()
    return UsageError(
        f"the program has asked for its rank ({place}), and this step has not read step.samples. RANK is 0 in every "
        "worker, so data that are chosen by it are the same on all workers, and again after each restart\n"
        "hint: index the data by step.samples or instep.torch.Sampler, or call torch.manual_seed(step.samples[0]) in "
        "each step. If no data depend on the rank, stop reading it. For logs, use receipt.rank. If the samples "
        "go straight to native code, such as pyarrow's, give it list(step.samples)"
    )


def _note_read() -> None:
    """Called by the function that has been asked for the rank."""
    if _place[0]:
        return
    reader = sys._getframe(2)
    while reader.f_code.co_name in _ACCESSORS and reader.f_back:
        reader = reader.f_back
    module = str(reader.f_globals.get("__name__"))
    place = _DATA_BY_RANK.get((module, reader.f_code.co_name))
    if place is None and module.partition(".")[0] not in _OWN_USE:
        place = f"{reader.f_code.co_filename}, line {reader.f_lineno}"
    if place is not None:
        _place[:] = os.fsencode(place)[-_PLACE_BYTES:].ljust(_PLACE_BYTES, b"\0")


def _watch_libraries() -> None:
    """A library learns its rank from the environment, so it is loaded by the time that it reads a variable."""
    for module, name, watch in (
        ("torch.distributed", "ProcessGroup", _watch_group),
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
        if name in (_RANK, "LOCAL_RANK"):
            _watch_libraries()
        return super().__getitem__(name)


if "INSTEP_LAUNCH" in os.environ:
    os.environ.__class__ = _WatchedEnvironment
    _watch_libraries()
