"""Sees when a Trainer is asked for its rank, since whoever asks may write a file on rank 0."""

import contextlib
import functools
import sys
import traceback
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from .._checks.objects import is_library

_OF_STATE = "is_world_process_zero", "is_local_process_zero"
_OF_ARGUMENTS = "process_index", "local_process_index"
_ACCESSORS = {*_OF_STATE, *_OF_ARGUMENTS, "should_save", "should_log", "is_main_process", "is_local_main_process"}
"""These pass the rank on to their caller."""
_SAVES = {"save_model", "save_state", "save_metrics", "_save_checkpoint"}
"""These write on rank 0 for their caller."""


def is_programs(module: str | None) -> bool:
    """transformers is a library also if it is run from a checkout."""
    module = module or "__main__"
    return not (is_library(module) or module.startswith("transformers."))


@contextlib.contextmanager
def noting_reads(trainer: Any, note: Callable[[], object], *arguments: str) -> Iterator[None]:
    """`arguments` are further ones of the trainer's that count."""

    def noting(owner: object, name: str) -> property:
        def read(instance: object) -> object:
            if instance is owner:
                note()
            if name not in vars(instance):
                raise AttributeError(name)
            return vars(instance)[name]

        return property(read, lambda instance, value: vars(instance).update({name: value}))

    with contextlib.ExitStack() as stack:
        owners = trainer.state, trainer.args.distributed_state, trainer.args
        for owner, names in zip(owners, (_OF_STATE, _OF_ARGUMENTS, arguments), strict=True):
            for name in names:
                stack.enter_context(mock.patch.object(type(owner), name, noting(owner, name), create=True))
        yield


def watched_before_the_job(evaluate: Callable[..., Any]) -> Callable[..., Any]:
    """For a Trainer's `evaluate` or `predict`, which every new process repeats with the first weights."""

    @functools.wraps(evaluate)
    def call(trainer: Any, *args: Any, **options: Any) -> Any:
        def note() -> None:
            frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(2)))
            caller = next(it for it in frames if it.f_code.co_name not in _ACCESSORS | _SAVES)
            trainer._has_asked_before_the_job |= is_programs(caller.f_globals.get("__name__"))

        with noting_reads(trainer, note, "local_rank") if trainer.job is None else contextlib.nullcontext():
            return evaluate(trainer, *args, **options)

    return call
