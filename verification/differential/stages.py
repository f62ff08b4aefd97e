"""The loops that a PyTorch program runs one after the other, and their data."""

from typing import NamedTuple

from .case import STEPS, Case

GLOBAL_BATCH = 8


class Stage(NamedTuple):
    number: int
    items: range
    last_step: int


def sizes_of(case: Case, *, are_new: bool) -> dict[str, int]:
    """The arguments of `join`. The new ones are those after the event `new_sizes`."""
    batch, global_batch, micro_batch = (2, 12, 3) if are_new else (3, GLOBAL_BATCH, 2)
    return {
        "batch": {"batch": batch},
        "global_batch": {"global_batch": global_batch},
        "micro_batch": {"global_batch": global_batch, "micro_batch": micro_batch},
    }[case["sizes"]]


def first_position(case: Case) -> int:
    return case.start_step * case.local_steps * GLOBAL_BATCH


def stages_of(case: Case) -> list[Stage]:
    """No size is a multiple of a step, and the second loop begins in the middle of a pass."""
    items, end = range(37), case.start_step + STEPS
    if case["loops"] == "one":
        return [Stage(0, items, end)]
    later_items = range(40, 69) if case["loops"] == "second_sampler" else items
    return [Stage(0, items, case.start_step + 7), Stage(1, later_items, end)]
