"""The callbacks that ask for their rank in `on_train_begin`, as to open a log on rank 0 alone.

A worker that becomes the writer calls that hook again, for these alone. It may reset anything, so they may keep no
state that they don't export.
"""

import collections
import contextlib
import copy
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from transformers.trainer_callback import ExportableState

from .._checks.local import Local
from .._trainers.hooks import replaced
from .._trainers.refusals import refusal
from ._ranks import is_programs, noting_reads


@dataclass
class _Reporter:
    callback: Any
    before: dict[str, Any]
    """The attributes that its `on_train_begin` has replaced, with their earlier values."""
    outlines: dict[str, object] | None = None
    """Of its unexported attributes after that hook. A library's hook knows nothing of the program's state."""


class Reporters:
    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        self._local = Local(trainer.local)
        self._found: list[_Reporter] = []
        self._steps = 0

    @contextlib.contextmanager
    def finding(self) -> Iterator[None]:
        """For the first `on_train_begin`."""
        with contextlib.ExitStack() as stack:
            for callback in self._trainer.callback_handler.callbacks:
                stack.enter_context(replaced(callback, "on_train_begin", self._watched(callback)))
            yield
        self._note_states()

    def _watched(self, callback: Any) -> Callable[..., Any]:
        stock = callback.on_train_begin

        def on_train_begin(*args: Any, **options: Any) -> Any:
            before, reads = dict(vars(callback)), list[bool]()
            with noting_reads(self._trainer, lambda: reads.append(True)):
                control = stock(*args, **options)
            if reads:
                changed = {name: old for name, old in before.items() if vars(callback).get(name) is not old}
                self._found.append(_Reporter(callback, changed))
            return control

        return on_train_begin

    def _note_states(self) -> None:
        for each in self._found:
            if is_programs(getattr(each.callback.on_train_begin, "__module__", None)):
                each.outlines = self._outlines(each.callback)

    def _outlines(self, callback: Any) -> dict[str, object]:
        trainer, local = self._trainer, self._local
        if local.has(callback):
            return {}
        model = trainer.model
        of_job = trainer, trainer.state, trainer.control, *model.modules(), *model.parameters(), *model.buffers()
        seen, left_out = {id(callback), *map(id, of_job), *local.ids}, {*_exported(callback), *local.names}
        return {name: _outline(value, seen) for name, value in vars(callback).items() if name not in left_out}

    def end_step(self) -> None:
        """A comparison may be slow, so the steps between two of them double."""
        self._steps += 1
        if self._steps.bit_count() == 1:
            self._check()

    def _check(self) -> None:
        for each in self._found:
            if each.outlines is None:
                continue
            for name, outline in self._outlines(each.callback).items():
                if outline != each.outlines.get(name):
                    raise refusal(
                        f"keeping {type(each.callback).__name__}.{name} in a callback whose on_train_begin asks for "
                        "its rank",
                        "a new writer calls that hook again. Make the callback an ExportableState, and list it in the "
                        f"attributes of its state(). If it may begin again, pass local=[{name!r}] to the Trainer",
                    )

    @contextlib.contextmanager
    def beginning_again(self) -> Iterator[None]:
        """Meanwhile they are the only callbacks. Their exported state stays as it is."""
        self._check()
        callbacks = [each.callback for each in self._found]
        states = [
            copy.deepcopy({name: vars(it)[name] for name in _exported(it) if name in vars(it)}) for it in callbacks
        ]
        for each in self._found:
            # An integration such as that of Weights & Biases notes that it is set up, also where it has done nothing.
            vars(each.callback).update(each.before)
        with replaced(self._trainer.callback_handler, "callbacks", callbacks):
            yield
        for callback, state in zip(callbacks, states, strict=True):
            vars(callback).update(state)
        self._note_states()


def _exported(callback: Any) -> list[str]:
    return list(callback.state().get("attributes", ())) if isinstance(callback, ExportableState) else []


def _outline(value: Any, seen: set[int]) -> object:
    """It changes when the value does. A library's object, such as an open file, counts by its identity."""
    if isinstance(value, int | float | str | np.generic):
        return repr(value)
    if id(value) in seen or value is None:
        return None
    seen.add(id(value))
    if isinstance(value, torch.Tensor):
        return id(value), value.is_inference() or value._version
    if isinstance(value, np.ndarray):
        return hash(value.tobytes())
    if isinstance(value, dict):
        return [_outline(each, seen) for pair in value.items() for each in pair]
    if isinstance(value, list | tuple | set | collections.deque):
        return [_outline(each, seen) for each in value]
    is_own = isinstance(value, torch.nn.Module) or is_programs(type(value).__module__)
    return _outline(vars(value), seen) if is_own and hasattr(value, "__dict__") else id(value)
