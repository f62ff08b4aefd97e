"""Refuses a hand-written optimizer that stores a time. No replay could match its hashes, and a lone worker can't tell.

If its code can read a clock, its first step is taken twice from the same state, a second apart. So is a later step
that is the first to run some part of that code, or to store or change a value in some place.
See journal/bugs/time-stored-after-the-first-step.md.
"""

import contextlib
import re
import sys
import time
import types
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import torch

from ..._arrays.tensors import from_torch, wait_for_device
from ..._errors import UsageError, changed_state
from ..._process.group import gather
from ..._state.summary import summary
from .._attributes import Saved, first_difference, new_values
from .._program.code import codes_in, names_in, reachable, variables_of
from .._program.trees import leaves, with_copied_containers
from .._state.arithmetic import generators_of
from .._state.tree import State
from .backups import Undo, back_up, back_up_off_the_device, size_of

_CLOCK_MODULES = frozenset(["time", "datetime", "timeit", "uuid"])
_PAUSE_S = 1.0
"""An optimizer may count whole seconds."""
_MOST_BYTES = 256 << 20
"""A larger state is not copied before every step, since its worker may lack the memory."""
_SHORT_BYTES = 1024
"""An array of this size may hold counts or times."""


def code_with_a_clock(optimizers: Sequence[torch.optim.Optimizer], held: Iterable[object]) -> set[types.CodeType]:
    """All that a step may run, if any of it can read a clock. `held` has what the optimizers refer to."""
    values = [getattr(each, "__self__", each) if type(each) is types.MethodType else each for each in held]
    functions = reachable({type(each) for each in (*optimizers, *values)}, ["step", "__call__"], values)
    values += [value for function in functions for value in variables_of(function)]
    if not any(map(_is_clock, values)) and not any(names_in(function) & _CLOCK_MODULES for function in functions):
        return set()
    return {code for function in functions for code in codes_in(function.__code__)}


def _is_clock(value: Any) -> bool:
    if type(value) is types.ModuleType:
        return value.__name__ in _CLOCK_MODULES
    is_code = type(value) in (type, types.FunctionType, types.BuiltinFunctionType)
    return is_code and value.__module__ in _CLOCK_MODULES


class Coverage:
    """Which instructions of some code the steps of this process have run."""

    def __init__(self, codes: Iterable[types.CodeType]) -> None:
        self._codes = list(codes)
        # To hash a code object takes long.
        self._offsets: dict[int, set[int]] = {id(code): set() for code in self._codes}

    def __len__(self) -> int:
        return sum(map(len, self._offsets.values()))

    @contextlib.contextmanager
    def recording(self) -> Iterator[None]:
        earlier = sys.gettrace()
        sys.settrace(self._enter)
        try:
            yield
        finally:
            sys.settrace(earlier)

    def _enter(self, frame: types.FrameType, _event: str, _argument: object) -> Any:
        if id(frame.f_code) not in self._offsets:
            return None
        frame.f_trace, frame.f_trace_opcodes = self._note, True
        return self._note

    def _note(self, frame: types.FrameType, _event: str, _argument: object) -> None:
        self._offsets[id(frame.f_code)].add(frame.f_lasti)


class Rehearsals:
    def __init__(self, state: State, model: torch.nn.Module, device: torch.device, code: set[types.CodeType]) -> None:
        self._state = state
        self._model = model
        self._device = device
        self._coverage = Coverage(code)
        self._places: set[tuple[str, bool]] = set()
        """Where this process has seen a step store a value, without the numbers in the paths, and if over another."""

    def step(self, step: Callable[[], None], *, is_first: bool, is_replayed: bool) -> str | None:
        """Takes the step, and may undo it and take it again. Returns the name of what came out differently."""
        before = self._state.objects.save()
        numbers = self._copy_unseen_numbers(before)
        is_small = sum(map(size_of, self._arrays(before))) <= _MOST_BYTES
        copy = back_up if is_small else back_up_off_the_device if is_first else _back_up_numbers
        # The hashes judge a replay.
        undo = self._prepare_undo(before, copy) if is_first or not is_replayed else None
        covered = len(self._coverage)
        with self._coverage.recording():
            step()
        is_new_code = is_first or len(self._coverage) > covered
        news = self._first_values(before, numbers)
        if undo is None:
            return None
        is_coarse = is_new_code or not all(isinstance(it, float) and round(it, 3) != it for it in news)
        # A step may have collectives, so all processes of a group repeat it, or none.
        wishes, needs_pause = zip(*gather("a rehearsal", (is_new_code or bool(news), is_coarse)), strict=True)
        if not any(wishes):
            return None
        pause = _PAUSE_S * any(needs_pause)
        return self._repeat(step, undo, pause) if is_small or is_first else self._try_aside(step, undo, pause)

    def _repeat(self, step: Callable[[], None], undo: Undo, pause: float) -> str | None:
        first = self._read()
        undo()
        time.sleep(pause)
        step()
        second = self._read()
        return first_difference(first[0], second[0]) or min((name for name, _ in first[1] ^ second[1]), default=None)

    def _save(self) -> Saved:
        wait_for_device(self._device)
        self._state.objects.forget()
        return self._state.objects.save()

    def _read(self) -> tuple[Saved, set[tuple[str, str]]]:
        saved = self._save()
        extras = {name: part.state_dict() for name, part in self._state.extras.items()}
        return saved, summary(saved.arrays | extras)

    def _try_aside(self, step: Callable[[], None], undo_in_part: Undo, pause: float) -> str | None:
        """A large state is copied only now. Two tries begin with its large arrays, and with all else as it was before.

        Neither counts, since the step's own result is put back.
        """
        restore_result = self._prepare_undo(self._save(), back_up_off_the_device)

        def undo() -> None:
            restore_result()
            undo_in_part()

        try:
            undo_in_part()
            step()
            return self._repeat(step, undo, pause)
        except (RuntimeError, ArithmeticError, LookupError, ValueError, TypeError, AssertionError):
            # No real step begins with such a mixture, so the optimizer need not cope with it.
            return None
        finally:
            restore_result()

    def _copy_unseen_numbers(self, saved: Saved) -> dict[str, Any]:
        """The short arrays in host memory that no step of this process has changed."""
        short = {path: it for path, it in saved.arrays.items() if _is_short(it) and getattr(it, "is_cpu", True)}
        return {path: _elements(it) for path, it in short.items() if (_place(path), True) not in self._places}

    def _first_values(self, before: Saved, numbers: dict[str, Any]) -> list[Any]:
        """Those that the step is the first to store in their places, or to store over another, other than counts."""
        after = self._state.objects.save()
        changes = new_values(before, after)
        stored = {(_place(path), old is not None): new for path, old, new in changes if not _is_count(old, new)}
        for path, old in numbers.items():
            if _is_short(array := after.arrays.get(path)) and _elements(array) != old:
                stored[_place(path), True] = array
        firsts = [value for place, value in stored.items() if place not in self._places]
        self._places.update(stored)
        return firsts

    def _arrays(self, objects: Saved) -> list[Any]:
        """All that a step may change."""
        parameters = list(self._model.parameters())
        extras = leaves("", {name: part.state_dict() for name, part in self._state.extras.items()})
        arrays = [*parameters, *(it.grad for it in parameters), *self._model.buffers(), *objects.arrays.values()]
        return arrays + [leaf for _, leaf in extras]

    def _prepare_undo(self, objects: Saved, copy: Callable[[list[Any]], Undo]) -> Undo:
        state, model = self._state, self._model
        trees = with_copied_containers({name: part.state_dict() for name, part in state.extras.items()})
        gradients = {parameter: parameter.grad for parameter in model.parameters()}
        buffers = [(module, name, buffer) for module in model.modules() for name, buffer in module._buffers.items()]
        restore_arrays = copy(self._arrays(objects))
        generators = [(each, each.get_state()) for each in generators_of(self._device)]

        def undo() -> None:
            restore_arrays()
            for parameter, gradient in gradients.items():
                parameter.grad = gradient
            for module, name, buffer in buffers:
                module._buffers[name] = buffer
            state.objects.undo(objects)
            for name, part in state.extras.items():
                part.load_state_dict(with_copied_containers(trees[name]))
            for generator, numbers in generators:
                generator.set_state(numbers)

        return undo


def not_repeatable(path: str) -> UsageError:
    name = next((key for key in reversed(path.split("/")) if key.isidentifier()), path)
    return changed_state(
        f"the optimizer's step gave two values for {path} from one state, so no worker could replay it. It may come "
        f"from a clock\nhint: if it is only for logging, pass local=[{name!r}] to join(). A time must not steer a step"
    )


def _is_count(old: Any, new: Any) -> bool:
    return type(old) is int and new == old + 1


def _place(path: str) -> str:
    return re.sub(r"\d+", "", path)


def _is_short(value: object) -> bool:
    return 0 < size_of(value) <= _SHORT_BYTES and getattr(value, "layout", torch.strided) == torch.strided


def _elements(array: Any) -> bytes:
    return bytes((from_torch(array, "") if isinstance(array, torch.Tensor) else array).tobytes())


def _back_up_numbers(values: list[Any]) -> Undo:
    return back_up(filter(_is_short, values))
