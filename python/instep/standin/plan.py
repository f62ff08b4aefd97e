"""The workload, as crates/standin/src/python.rs worked it out."""

from dataclasses import dataclass
from typing import Any, NamedTuple


class Tensor(NamedTuple):
    name: str
    dtype: str
    elements: int
    phase: int
    """Where in the gradient's pattern it starts."""
    start: int
    """Its first byte in the flat update."""
    end: int


@dataclass(frozen=True)
class Plan:
    label: str
    born_us: int
    """On the monotonic clock."""
    history: str
    control: str
    torch: bool
    """Whether the stand-in is a PyTorch program."""
    seed: int
    tensors: list[Tensor]
    skip: int
    """In units of 2**-32."""
    state_bytes: int
    batch: dict[str, Any]
    """The keyword arguments for `instep.join`."""
    starting_share: float
    compute_s: float
    jitter: float
    order: str
    finish: str
    waits: bool
    give_way_s: float

    @classmethod
    def from_json(cls, fields: dict[str, Any]) -> "Plan":
        tensors = [Tensor(*tensor) for tensor in fields.pop("tensors")]
        return cls(tensors=tensors, **fields)
