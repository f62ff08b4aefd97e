"""Whether the job began under 0.2.0 or earlier. `instep.data` then gives it the items of that version, for good.

The job's state says so, and a program usually makes its data set, and reads its length, before it has that state. So a
process takes the job for a newer one. If that was wrong and has decided a length, the process runs its program anew.
See journal/bugs/1812-packing-loses-short-files.md.
"""

import contextlib
import multiprocessing
import os
import signal
import sys

from ._errors import UsageError

_VARIABLE = "INSTEP_ITEMS_OF_0_2"
"""It is in the environment, so that a loader's processes and the program's new run have it too."""
_decided_a_length: set[bool] = set()


def _starting_folder() -> str:
    """The program may have called `chdir` before this import. Python has made the path of its file absolute earlier."""
    file = getattr(sys.modules.get("__main__"), "__file__", None) or ""
    for path in sys.orig_argv[1:]:
        if file.endswith(os.sep + path):
            return file.removesuffix(path)
    try:
        return os.getcwd()
    except FileNotFoundError:
        return os.curdir


_first_environment, _first_folder = dict(os.environ), _starting_folder()


def is_old() -> bool:
    return _VARIABLE in os.environ and "INSTEP_AGENT" in os.environ


def note_length() -> None:
    """Called for a data set whose length depends on `is_old`."""
    if "INSTEP_AGENT" in os.environ:
        _decided_a_length.add(is_old())


def note_job(*, began_earlier: bool) -> None:
    if began_earlier == (_VARIABLE in os.environ):
        return
    for environment in os.environ, _first_environment:
        environment.pop(_VARIABLE, None)
        if began_earlier:
            environment[_VARIABLE] = "1"
    if _decided_a_length - {began_earlier}:
        _run_anew()


def _run_anew() -> None:
    if sys.argv[0] in ("", "-"):
        raise UsageError(f"this job has begun under 0.2.0, with other items\nhint: run it with {_VARIABLE}=1")
    with contextlib.suppress(OSError, ValueError):
        print("instep: the program starts again, to read its stream as the job has so far", file=sys.stderr, flush=True)
        sys.stdout.flush()
    _kill_children()
    os.chdir(_first_folder)
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], _first_environment)


def _kill_children() -> None:
    """A loader's processes end when their parent does, and `execve` keeps that process alive."""
    # PyTorch's handler raises an error when one of them dies. Only the main thread may remove it.
    with contextlib.suppress(ValueError):
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for child in multiprocessing.active_children():
            child.kill()
            child.join()
