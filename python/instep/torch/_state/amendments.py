"""A change to what a running job saves: a new part, new settings, or the move from format 4.

Workers may differ in a new part, since each has made its own. So one of them sends its value with the next step, and
every worker loads that before it applies the step. The change is thus committed with the step, and is in the log.
"""

import io
import json
from dataclasses import asdict, dataclass, replace
from typing import Any

import numpy as np
import torch

from ..._arrays.tensors import Array, from_torch, numpy_dtype, to_torch
from ..._arrays.view import is_distributed
from ..._errors import MismatchError, Refused, StateMismatch
from ..._step import Step
from .._groups.processes import process, refusal
from .._program.wire import AMENDMENT

_HEADER = "header"


@dataclass
class Amendment:
    inventory: str
    objects: dict[str, str]
    """The texts of all that is saved by its attributes."""
    extras: dict[str, str]
    """The texts of the new parts that have a `state_dict`."""
    records: dict[str, Any]
    """The states of the adapter's own parts that describe the program."""
    arrays: dict[str, Any]
    """Those to which the texts refer, unless every worker has them already."""

    def pack(self) -> Array:
        kinds = {name: _kind_of(value) for name, value in self.arrays.items()}
        header = json.dumps(asdict(replace(self, arrays=kinds))).encode()
        file = io.BytesIO()
        np.savez(file, *map(_as_array, self.arrays.values()), header=np.frombuffer(header, np.uint8))
        # Bytes can't be submitted. A zip file may have zeros after its end.
        file.write(bytes(-file.tell() % 8))
        return np.frombuffer(file.getbuffer(), np.int64)

    @classmethod
    def unpack(cls, data: Array) -> "Amendment":
        with np.load(io.BytesIO(data.tobytes()), allow_pickle=False) as file:
            amendment = cls(**json.loads(file[_HEADER].tobytes()))
            kinds = enumerate(amendment.arrays.items())
            return replace(amendment, arrays={name: _of_kind(kind, file[f"arr_{at}"]) for at, (name, kind) in kinds})

    def arrays_in(self, own: dict[str, Any]) -> dict[str, Any]:
        """Its arrays together with a worker's own, which it refills wherever they fit."""
        return own | {name: _refilled(own.get(name), value) for name, value in self.arrays.items()}


def submit(step: Step, amendment: Amendment, steps_since_load: int, what: str) -> bool:
    """Sends that of the member whose new parts have seen the most steps. Returns `False` if the step is refused."""
    if sharded := [name for name, value in amendment.arrays.items() if is_distributed(value)]:
        raise refusal(
            f"{min(sharded)} is sharded, and a job can't gain such a part after its first step\n"
            "hint: begin a new job from `instep export --weights`"
        )
    try:
        # A group's first process speaks for it.
        own = np.array([] if process() else [steps_since_load], np.int64)
        counts = step.all_gather(f"{AMENDMENT}/steps", own).wait()
        is_chosen = counts.argmax() == step.membership.rank and not process()
        step.all_gather(AMENDMENT, amendment.pack() if is_chosen else np.empty(0, np.int64))
    except Refused:
        return False
    except MismatchError:
        raise StateMismatch(
            f"only one of this worker and the job has: {what}\n"
            "hint: to change what a job saves, stop it, and start every worker with the new program"
        ) from None
    return True


def _kind_of(value: object) -> str:
    if isinstance(value, torch.Tensor):
        return str(value.dtype)
    return "bytes" if isinstance(value, bytes) else "scalar" if isinstance(value, np.generic) else "numpy"


def _as_array(value: Any) -> Array:
    if isinstance(value, torch.Tensor):
        # An .npy file knows no bfloat16.
        return from_torch(value, "amendment").view(f"V{value.itemsize}")
    return np.frombuffer(value, np.uint8) if isinstance(value, bytes) else np.asarray(value)


def _of_kind(kind: str, array: Array) -> object:
    if kind.startswith("torch."):
        return to_torch(array.view(numpy_dtype(kind.removeprefix("torch."))))
    return array.tobytes() if kind == "bytes" else array[()] if kind == "scalar" else array


def _refilled(old: Any, new: Any) -> object:
    fits = all(getattr(old, name, None) == getattr(new, name, ()) for name in ("shape", "itemsize"))
    if fits and isinstance(old, torch.Tensor) and old.dtype == new.dtype and 0 not in old.stride():
        old.data.copy_(new)
        return old
    if fits and type(old) is type(new) is np.ndarray and old.dtype == new.dtype and old.flags.writeable:
        old[...] = new
        return old
    return new
