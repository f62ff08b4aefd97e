"""What the error for a drift says of schedules that are functions, which no comparison of settings can see."""

import copy
from collections.abc import Mapping
from typing import Any

from torch.optim.lr_scheduler import LambdaLR, MultiplicativeLR

_ADVICE = (
    "Give every host the same function. To change it, end the job with `instep stop`, and start all hosts with the "
    "new one"
)


class ScheduleFunctions:
    def __init__(self, subjects: Mapping[str, object]) -> None:
        """`subjects` are the optimizers and the schedulers, by their paths in the state."""
        self._schedulers = {path: it for path, it in subjects.items() if isinstance(it, LambdaLR | MultiplicativeLR)}
        self._loaded: dict[str, tuple[int, list[Any]]] = {}
        """The job's count and rates for each `LambdaLR`, as of the last load."""

    def note_load(self) -> None:
        lambdas = {path: it for path, it in self._schedulers.items() if type(it) is LambdaLR}
        self._loaded = {path: (it.last_epoch, copy.deepcopy(it.get_last_lr())) for path, it in lambdas.items()}

    def explain_drift(self) -> str | None:
        """It calls the program's functions, so it is only for a worker that has failed."""
        for path, (count, jobs_rates) in self._loaded.items():
            scheduler = self._schedulers[path]
            for base, function, jobs in zip(scheduler.base_lrs, scheduler.lr_lambdas, jobs_rates, strict=False):
                if (own := float(base * function(count))) != float(jobs):
                    return (
                        f"this program has another schedule than the job: the `lr_lambda` of {path} gives the "
                        f"learning rate {own!r} after step {count}, where the job has {float(jobs)!r}. {_ADVICE}"
                    )
        if not self._schedulers:
            return None
        return (
            f"this program's schedule may differ from the job's, since the learning rate of "
            f"{', '.join(self._schedulers)} comes from an `lr_lambda`, which can't be compared. {_ADVICE}"
        )
