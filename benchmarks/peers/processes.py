"""Finding and ending everything that a run started, wherever its launchers put it."""

import contextlib
import ctypes
import os
import signal
import time
from collections.abc import Iterable
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


def adopt_orphans() -> None:
    """Launchers start new sessions and get killed. This keeps their children our descendants."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "can't adopt orphans")


def descendants(root: int) -> list[int]:
    """Those that are still alive, parents first."""
    children: dict[int, list[int]] = {}
    dead = set()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, ValueError):
            state, parent, *_ = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            children.setdefault(int(parent), []).append(int(pid))
            if state == "Z":
                dead.add(int(pid))
    found = [root]
    for parent_id in found:
        found += children.get(parent_id, [])
    return [pid for pid in found[1:] if pid not in dead]


def send(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def end_all() -> None:
    """Returns once this process has no child left, dead or alive."""
    while True:
        send(descendants(os.getpid()), signal.SIGKILL)
        try:
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
        except ChildProcessError:
            return
        time.sleep(0.05)


def available_gib() -> float:
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    return int(fields["MemAvailable"].split()[0]) / 2**20


def others_cpu_s() -> float:
    """The machine's CPU time less that of this process and its ended children. Only differences mean anything."""
    ticks = [int(n) for n in Path("/proc/stat").read_text().split()[1:8]]
    busy_s = (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")  # 3 and 4 are idle and iowait
    return busy_s - sum(os.times()[:4])
