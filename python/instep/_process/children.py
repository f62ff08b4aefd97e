"""A worker's children in Python, such as a pool's, outlive a notice that a scheduler sends to every process."""

import os
import sys
from multiprocessing import forkserver

from .. import _native


def _outlive_notices() -> None:
    _native.outlive_notices(os.getppid())


def _is_spawned() -> bool:
    """Whether `multiprocessing` has started this interpreter, as a child or as its fork server."""
    commands = ("from multiprocessing.spawn import", "from multiprocessing.forkserver import")
    return any(command in argument for command in commands for argument in sys.orig_argv)


if "INSTEP_AGENT" in os.environ:
    # A child that is forked after `join` inherits the worker's handler. This is for those that are forked before.
    os.register_at_fork(after_in_child=_outlive_notices)
    # A spawned child imports the program, and so this module. The fork server imports only what it is told to.
    if _is_spawned():
        _outlive_notices()
    _preloaded = getattr(getattr(forkserver, "_forkserver", None), "_preload_modules", ["__main__"])
    forkserver.set_forkserver_preload([*_preloaded, __name__])
