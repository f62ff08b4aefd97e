"""The worker's side of a test: it writes events to the test, and reads flags from it."""

import json
import os
import time
from pathlib import Path


def _directory() -> Path:
    return Path(os.environ["HARNESS_DIR"])


def host_name() -> str:
    """`host-0`, `host-1` and so on, in the order that the test started them."""
    return os.environ["HARNESS_HOST"]


def local_rank() -> int:
    return int(os.environ["LOCAL_RANK"])


def log(event: str, **fields) -> None:
    """Records an event for `Cluster.events`. One unbuffered append, so it survives a kill and never interleaves."""
    record = {"event": event, "host": host_name(), "pid": os.getpid(), "time": time.monotonic(), **fields}
    with open(_directory() / "events.jsonl", "ab", buffering=0) as file:
        file.write(b"\t" + json.dumps(record).encode() + b"\n")


def flagged(name: str) -> bool:
    """Whether the test has called `Cluster.flag(name)`, or a worker `first_to(name)`."""
    return (_directory() / f"{name}.flag").exists()


def await_flag(name: str) -> None:
    while not flagged(name):
        time.sleep(0.01)


def first_to(name: str) -> bool:
    """True for exactly one call in the whole cluster, restarts included."""
    try:
        (_directory() / f"{name}.flag").touch(exist_ok=False)
    except FileExistsError:
        return False
    return True
