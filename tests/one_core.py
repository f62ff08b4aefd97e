"""Starves a command by a known dose."""

import contextlib
import os
import re
import uuid
from collections.abc import Iterator
from pathlib import Path

from harness import wait_until

PERIOD_US = 20_000


@contextlib.contextmanager
def one_core() -> Iterator[list[str]]:
    """Yields a wrapper that gives a command and its children the time of one core.

    That is a quota over several cores, so the time that others or the hypervisor take from one of them is made up for.
    Without the right to set a quota, it is one particular core.
    """
    cores = sorted(os.sched_getaffinity(0))
    own = re.search(r"^\d+:cpu(?:,cpuacct)?:/(.*)", Path("/proc/self/cgroup").read_text(), re.MULTILINE)
    if not own or not os.access(parent := Path("/sys/fs/cgroup/cpu", own[1]), os.W_OK):
        yield ["taskset", "-c", str(cores[-1])]
        return
    group = parent / f"instep-one-core-{uuid.uuid4().hex[:8]}"
    group.mkdir()
    try:
        for name, value in {"cfs_period_us": PERIOD_US, "cfs_quota_us": PERIOD_US, "shares": 100 * 1024}.items():
            (group / f"cpu.{name}").write_text(str(value))
        enter = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs")]
        yield [*enter, "taskset", "-c", ",".join(map(str, cores[-4:]))]
    finally:
        wait_until(lambda: not (group / "cgroup.procs").read_text(), "the command's last process to end")
        group.rmdir()
