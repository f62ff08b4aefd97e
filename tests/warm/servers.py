"""The fork servers of one run of tests, which share a private folder."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .client import VARIABLE, surroundings


@contextlib.contextmanager
def servers(cold: bool = False) -> Iterator[None]:
    """Lets this process and its descendants start servers. They all die with it, however it ends."""
    if cold:
        os.environ[VARIABLE] = ""
    if VARIABLE in os.environ:
        yield
        return
    with tempfile.TemporaryDirectory(prefix="instep-warm-", ignore_cleanup_errors=True) as folder:
        Path(folder, "surroundings").write_text(surroundings())
        os.mkfifo(f"{folder}/lifeline")
        with open(f"{folder}/lifeline", "r+b", buffering=0):
            os.environ[VARIABLE] = folder
            try:
                yield
            finally:
                del os.environ[VARIABLE]


def forks() -> dict[int, int]:
    """Maps the id of each running client to that of the process which runs its program."""
    folder = os.environ.get(VARIABLE)
    clients = [int(note.suffix[1:]) for note in Path(folder).glob("fork.*")] if folder else []
    return {client: fork for client in clients if (fork := fork_of(client))}


def fork_of(client: int) -> int | None:
    with contextlib.suppress(OSError):
        if folder := os.environ.get(VARIABLE):
            return int(os.readlink(f"{folder}/fork.{client}"))
    return None
