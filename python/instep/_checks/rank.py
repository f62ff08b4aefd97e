"""Refuses a program that asks for its rank and ignores the samples that the job deals it.

The launcher gives every worker rank 0, so such a program has the same batches on all workers, and again after each
restart. `_instep_rank` watches the places where a rank can be read. See journal/scripts-from-ddp.md.
"""

import copy
from collections.abc import Callable
from typing import Any

from _instep_rank import reader

from .._errors import UsageError
from .._native import note_wrong_arguments


class DealtSamples:
    """Whether the loops of one job have read any of their samples."""

    def __init__(self) -> None:
        self.are_read = False

    def watched(self, samples: list[int]) -> list[int]:
        """The list for `step.samples`. It is a plain one unless `are_ignored` has to judge the step."""
        return _WatchedSamples(samples, self) if samples and not self.are_read and reader() else samples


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
    note_wrong_arguments()
    return UsageError(
        f"the program has asked for its rank ({reader()}), and this step has not read step.samples. RANK is 0 in every "
        "worker, so data that are chosen by it are the same on all workers, and again after each restart\n"
        "hint: index the data by step.samples or instep.torch.Sampler, or call torch.manual_seed(step.samples[0]) in "
        "each step. If no data depend on the rank, stop reading it. For logs, use receipt.rank. If the samples "
        "go straight to native code, such as pyarrow's, give it list(step.samples)"
    )
