"""deploy/slurm/train.sbatch gets SIGTERM just as it learns that `srun` has ended, as may happen on a busy node. Small
scripts stand for Slurm's commands.

Before the fix: the script never ended, and kept its coordinator running.

Right: it ends once `srun` has (D176).

Cause: bash's `wait` loses a child's status if a trapped signal comes with it. The next `wait` for that child then lasts
as long as any other child does.

Control: there is no SIGTERM.
"""

import ctypes
import os
import signal
from pathlib import Path

from lib_3201 import signal_host, start_batch

from harness import CONTROL, expect, main, until

DETACH, TO_NEXT_CALL, SEIZE, INTERRUPT = 17, 24, 0x4206, 0x4207


def ptrace(request, pid, data=0):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, pid, None, ctypes.c_long(data)) != 0:
        raise OSError(ctypes.get_errno(), "can't trace the script")


def await_stop(pid):
    """Returns the signal that the process was about to get, or 0 if it has stopped for its tracer alone."""
    number = os.WSTOPSIG(os.waitpid(pid, 0)[1])
    return 0 if number == signal.SIGTRAP else number


def scenario(lab):
    batch = start_batch(lab)
    task = (lab.folder / "pid.n1").read_text().strip()
    srun = int(Path(f"/proc/{task}/stat").read_text().rpartition(")")[2].split()[1])
    # The script goes from one system call to the next, and is held at the end of the one that collects `srun`.
    ptrace(SEIZE, batch.pid)
    ptrace(INTERRUPT, batch.pid)
    due = await_stop(batch.pid)
    os.kill(srun, signal.SIGKILL)
    while Path(f"/proc/{srun}").exists():
        ptrace(TO_NEXT_CALL, batch.pid, due)
        due = await_stop(batch.pid)
    if not CONTROL:
        os.kill(batch.pid, signal.SIGTERM)
    ptrace(DETACH, batch.pid, due)
    for node in "n1", "n2":
        signal_host(lab, node, signal.SIGKILL)
    expect(until(batch.ended, 120), "the script still waits for an `srun` that has ended")


main(scenario)
