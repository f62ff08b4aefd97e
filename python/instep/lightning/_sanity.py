"""Who has rank 0 in the sanity check, which every new process runs alone and with the first weights.

There a hook of rank 0 could overwrite the job's best model, so a worker takes that rank only where the check needs it,
as for a folder or a score that rank 0 makes for the others.
"""

import contextlib
import warnings
from collections.abc import Iterator
from typing import Any

from .._errors import Error
from .._trainers.hooks import replaced

_RANKS = (1, 1), (0, 1), (0, 0)
"""For each try: the rank in the validation, and in its last hook `on_validation_end`, where callbacks save."""


def run_sanity_check(trainer: Any) -> None:
    """Takes the place of the trainer's own method, once. Afterwards no worker has rank 0 until the job names one."""
    del trainer._run_sanity_check
    strategy, stage, loop = trainer.strategy, trainer.state.stage, trainer.fit_loop.epoch_loop.val_loop
    modes = [(module, module.training) for module in trainer.lightning_module.modules()]
    for ranks in _RANKS:
        try:
            with (
                replaced(loop, "run", _with_rank(strategy, ranks[0])(loop.run)),
                replaced(loop, "_on_evaluation_end", _with_rank(strategy, ranks[1])(loop._on_evaluation_end)),
            ):
                trainer._run_sanity_check()
            break
        except Exception as error:
            if isinstance(error, Error) or ranks == _RANKS[-1]:
                raise
            warnings.warn(f"the sanity check raised {error!r} without rank 0, so it is run again with it", stacklevel=1)
        trainer.state.stage = stage
        trainer.lightning_module._current_fx_name = None
        for module, mode in modes:
            module.training = mode
    strategy.global_rank = 1


@contextlib.contextmanager
def _with_rank(strategy: Any, rank: int) -> Iterator[None]:
    before, strategy.global_rank = strategy.global_rank, rank
    try:
        yield
    finally:
        strategy.global_rank = before
