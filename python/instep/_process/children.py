"""A worker's children in Python, such as a pool's, outlive a notice that goes to every process, but not the worker."""

import fcntl
import multiprocessing
import os
import signal
import sys
from multiprocessing import forkserver, util

from .. import _native


def _outlive_notices() -> None:
    _native.outlive_notices(os.getppid())


def _end_with_parent(_: object) -> None:
    """Python ends a daemonic child at its parent's exit, but not after a kill. So the kernel is asked to."""
    parent = multiprocessing.parent_process()
    if parent and multiprocessing.current_process().daemon:
        fcntl.fcntl(parent.sentinel, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(parent.sentinel, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(parent.sentinel, fcntl.F_SETFL, os.O_ASYNC)
        if not parent.is_alive():
            signal.raise_signal(signal.SIGKILL)


def _is_spawned() -> bool:
    """Whether `multiprocessing` has started this interpreter, as a child or as its fork server."""
    commands = ("from multiprocessing.spawn import", "from multiprocessing.forkserver import")
    return any(command in argument for command in commands for argument in sys.orig_argv)


if "INSTEP_AGENT" in os.environ:
    # A child that is forked after `join` inherits the worker's handler. This is for those that are forked before.
    os.register_at_fork(after_in_child=_outlive_notices)
    util.register_after_fork(_end_with_parent, _end_with_parent)
    # A spawned child imports the program, and so this module. The fork server imports only what it is told to.
    if _is_spawned():
        _outlive_notices()
    _preloaded = getattr(getattr(forkserver, "_forkserver", None), "_preload_modules", ["__main__"])
    forkserver.set_forkserver_preload([*_preloaded, __name__])
