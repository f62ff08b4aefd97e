"""Everything that instep raises. The native module looks these classes up by name."""

import functools
import inspect
import operator
import signal
import traceback
import types
from typing import Any

from . import _native


class Error(Exception):
    """The base of all of instep's errors."""


class Refused(Error):
    """The attempt was aborted. Go on with the loop, which offers the next step to be done."""


class MismatchError(Error):
    """The members did not submit the same tensors, or those have no right result, as when an integer sum overflows.

    It is raised only on the ranks that it names; if they catch it, the step is offered again. For the other members
    the step is refused, and this error is their `step.refusal`.
    """

    def __init__(
        self,
        message: str,
        kind: str,
        tensor: str,
        ranks: list[int],
        groups: dict[str, list[int]],
        step: int,
        epoch: int,
        workers: list[str],
        raised_on_all: bool,
    ) -> None:
        super().__init__(message, kind, tensor, ranks, groups, step, epoch, workers, raised_on_all)
        self.kind = kind
        """`shape`, `dtype`, `op`, `name`, `missing`, `extra`, `twice`, `cycle`, `overflow`, `results`, `nonfinite`."""
        self.tensor = tensor
        self.ranks = ranks
        """Those that differ from the leading group; on a tie, all involved.

        The group with the most members of the last committed step leads, and among equals the largest.
        """
        self.workers = workers
        """The `job.worker` strings of those ranks."""
        self.groups = groups
        """From what was sent, or waited for, to the ranks that did."""
        self.step = step
        self.epoch = epoch
        self.raised_on_all = raised_on_all
        """This is the third mismatch in a row, and removing the culprits can't end it, so every member raises it."""

    def __str__(self) -> str:
        return str(self.args[0])


class StateMismatch(Error):
    """This worker's model is not the job's."""


class Unreachable(Error):
    """Nothing moved for `timeout` seconds. From `advance` or `commit`, it means that the verdict is unknown."""


class DataLost(Error):
    """A committed step can't be rebuilt."""


class HostError(Error, OSError):
    """This machine let the worker down: shared memory can't be mapped, say, or a thread can't be started."""


class UsageError(Error, ValueError):
    """A call with a bad argument, or at the wrong moment."""


class UnsupportedType(UsageError, TypeError):
    """A value of a type that can't be combined or saved."""


class WrongProgram(UsageError):
    """Tells an adapter to drop out of the job before it passes the error on. See `wrong_program`."""


def unsupported(what: str, hint: str) -> UsageError:
    return UsageError(f"{what} is not supported on instep\nhint: {hint}")


def changed_state(message: str) -> UsageError:
    """The error for a loop that has changed the state, or for another mistake that shows only after a step.

    A new process would commit further wrong steps before it saw the mistake, so the worker is not restarted.
    """
    _native.note_changed_state()
    return UsageError(message)


def wrong_program(message: str) -> UsageError:
    """Like `changed_state`, for a mistake that later members make too and have yet to see. It stops them all."""
    _native.note_wrong_program()
    _native.note_changed_state()
    return WrongProgram(message)


def installed_handlers() -> set[types.CodeType]:
    """The code of each signal's handler, which may also be a partial, a method or a callable object."""
    found = set()
    for number in signal.valid_signals():
        handler: Any = signal.getsignal(number)
        while isinstance(handler, functools.partial):
            handler = handler.func
        if callable(handler) and not inspect.isroutine(handler):
            handler = type(handler).__call__
        # A decorator's wrapper passes the arguments on, and is known by those.
        if isinstance(code := getattr(handler, "__code__", None), types.CodeType):
            found.add(code)
    return found


def is_from_signal(error: BaseException, handled: BaseException | None, handlers: set[types.CodeType]) -> bool:
    """Whether Ctrl-C or a signal handler has raised it, or an earlier error that has led to it.

    `handled` is the error that the program was handling already, which is the context of all later ones.
    `handlers` has the code of those that were installed at the time.
    """
    chain = [error]
    for each in chain:
        earlier = (it for it in (each.__cause__, each.__context__) if it is not None and it is not handled)
        chain += [it for it in earlier if id(it) not in map(id, chain)]
    return any(isinstance(each, KeyboardInterrupt) or _is_from_handler(each, handlers) for each in chain)


def _is_from_handler(error: BaseException, handlers: set[types.CodeType]) -> bool:
    """A handler is known by its arguments: a signal's number, and a frame.

    An installed one may have deleted any of them, or replaced one. If it has no frame, `apply` may have called it.
    """
    for frame, _ in traceback.walk_tb(error.__traceback__):
        names, rest, _, values = inspect.getargvalues(frame)
        arguments = [values.get(name) for name in names]
        if rest is not None and isinstance(values.get(rest), tuple):
            arguments += values[rest]
        has_number = any(type(each) in (int, signal.Signals) and each in signal.valid_signals() for each in arguments)
        has_frame = any(map(inspect.isframe, arguments))
        has_deleted = any(name is not None and name not in values for name in (*names, rest))
        if (has_number and has_frame) or (frame.f_code in handlers and (has_frame or has_deleted)):
            return True
    return False


def whole_number(name: str, value: Any, least: int = 0) -> int:
    """Checks an argument that counts something."""
    try:
        number = operator.index(value)
    except TypeError:
        raise UnsupportedType(f"{name} must be an integer, not {value!r}") from None
    if not least <= number < 2**63:
        raise UsageError(f"{name} is {number}; it must be at least {least}, and below 2**63")
    return number
