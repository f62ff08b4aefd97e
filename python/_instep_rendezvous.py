"""Lets a worker's processes find each other through a private file, where PyTorch would listen on every address.

`_instep_rank` calls this as PyTorch reads the environment, since a program may make its process group before it imports
instep. See journal/bugs/6901-stranger-ends-a-host-through-its-rendezvous.md.
"""

import functools
import os
import socket
import sys
from datetime import timedelta
from typing import Any

VARIABLES = "MASTER_PORT", "USE_LIBUV"
"""PyTorch reads one of these just before it makes a store, for `env://` and for `tcp://`."""


@functools.cache
def _path_of_file(door: str) -> str:
    """The launcher hands the file over. A container might not be allowed to open it by any name of the launcher's."""
    with socket.socket(socket.AF_UNIX) as link:
        link.connect("\0" + door.removeprefix("@"))
        _, files, _, _ = socket.recv_fds(link, 1, 1)
    if not files:
        raise PermissionError("a group's processes must run as the user of their `instep run`")
    os.set_inheritable(files[0], False)
    return f"/proc/self/fd/{files[0]}"


def replace_server() -> None:
    module: Any = sys.modules.get("torch.distributed.rendezvous")
    original = getattr(module, "_create_c10d_store", None)
    if original is None or original.__module__ == __name__:
        return

    def create_store(hostname: str, port: int, rank: int, world_size: int, timeout: timedelta, *rest: Any) -> Any:
        distributed = sys.modules["torch.distributed"]
        launchers_port, _, door = os.environ.get("INSTEP_RENDEZVOUS", "").partition(" ")
        if world_size == 1 and str(port) in ("0", launchers_port):
            return distributed.HashStore()
        if str(port) != launchers_port:
            return original(hostname, port, rank, world_size, timeout, *rest)
        file = distributed.FileStore(_path_of_file(door))
        file.set_timeout(timeout)
        # The file outlasts a process group, whose keys would mislead the next.
        return distributed.PrefixStore(str(file.add(f"groups of process {rank}", 1)), file)

    module._create_c10d_store = create_store
