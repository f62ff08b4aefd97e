"""Lets other libraries' native threads finish what they are doing before the interpreter shuts down.

Python ends a thread that is waiting for its lock when the shutdown begins, and if that thread is in C++, the process
aborts. Gloo's threads need that lock to free the tensors of a collective, which they do after they have woken its
caller. Under `instep run` the trainers have such a process group, and their last collective comes just before the exit.
"""

import atexit
import contextlib
import os
import threading
import time
from pathlib import Path

_MOST_WORK_SECONDS = 0.5
"""A thread that uses more processor time than this is not about to finish."""
_LONGEST_WAIT_SECONDS = 5


# Handlers run in reverse order, so this one follows those of the job and of the program.
@atexit.register
def _await_running_threads() -> None:
    deadline, first = time.monotonic() + _LONGEST_WAIT_SECONDS, _running_threads()
    while first and time.monotonic() < deadline:
        time.sleep(0.001)
        now = _running_threads()
        first = {name: used for name, used in first.items() if name in now and now[name] - used < _MOST_WORK_SECONDS}


def _running_threads() -> dict[str, float]:
    """The other threads that run or wait for a core, each with the processor time that it has used.

    To read a file releases the interpreter's lock, so a thread that waited for that counts as running.
    """
    running = {}
    for thread in Path("/proc/self/task").glob("*"):
        # It may have ended meanwhile.
        with contextlib.suppress(OSError):
            state, *fields = (thread / "stat").read_bytes().rpartition(b")")[2].split()
            if state in b"RD" and int(thread.name) != threading.get_native_id():
                running[thread.name] = (int(fields[10]) + int(fields[11])) / os.sysconf("SC_CLK_TCK")
    return running
