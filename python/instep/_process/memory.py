"""How much more host memory a worker can take."""

import contextlib
import os
from pathlib import Path

_GROUPS = Path("/sys/fs/cgroup")
_FILES = {"": ("memory.max", "memory.current"), "memory": ("memory.limit_in_bytes", "memory.usage_in_bytes")}
"""A control group's limit and use, by the controller's name. Version 2 has no name."""


def spare_bytes() -> int:
    """This worker's share of half of what is free, both in the machine and in each control group around it."""
    try:
        available = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) << 10
        groups = [line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines()]
    except (OSError, IndexError):
        return 0
    for controller, path in groups:
        own = Path(path.lstrip("/"))
        for group in (own, *own.parents) if controller in _FILES else ():
            # A container sees only some groups, and one without a limit says "max".
            with contextlib.suppress(OSError, ValueError):
                limit, used = (int((_GROUPS / controller / group / name).read_text()) for name in _FILES[controller])
                available = min(available, limit - used)
    return available // 2 // int(os.environ.get("LOCAL_WORLD_SIZE", "1"))
