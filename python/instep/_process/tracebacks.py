"""Uncaught errors: their tracebacks reach a shared stderr whole, and their messages reach the host.

Python writes a traceback in many pieces, some of one character. The workers of a host share their stderr and often
fail at the same moment, so their tracebacks would be mixed until none could be read.
"""

import atexit
import contextlib
import io
import sys
from types import TracebackType

from .. import _native


@atexit.register
def _tell_the_host() -> None:
    """`instep status` shows why a joiner has failed. This does nothing in a process that has never joined."""
    if (error := getattr(sys, "last_value", None)) is not None:
        _native.note_error(f"{type(error).__name__}: {error}".encode(errors="replace"))


def print_whole_from_now_on() -> None:
    """Makes an uncaught exception take one write, unless the program has a `sys.excepthook` of its own."""
    if sys.excepthook is sys.__excepthook__:
        sys.excepthook = _print_whole


def _print_whole(kind: type[BaseException], error: BaseException, traceback: TracebackType | None) -> None:
    if sys.stderr is None:
        return
    # Python's own hook words it, since the `traceback` module lacks its suggestions before 3.12.
    with contextlib.redirect_stderr(io.StringIO()) as text:
        sys.__excepthook__(kind, error, traceback)
    sys.stderr.write(text.getvalue())
    sys.stderr.flush()
