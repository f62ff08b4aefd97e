"""Tracebacks that reach a shared stderr whole.

Python writes a traceback in many pieces, some of one character. The workers of a host share their stderr and often
fail at the same moment, so their tracebacks would be mixed until none could be read.
"""

import contextlib
import io
import sys
from types import TracebackType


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
