"""A job on this machine, with TLS and a store."""

import contextlib
import os
import secrets
import socket
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil


@contextlib.contextmanager
def started(command: Sequence[object], **env: str) -> Iterator[psutil.Process]:
    """It is killed at the end, with its children."""
    words = [str(word) for word in command]
    process = psutil.Popen(words, env=os.environ | {"OMP_NUM_THREADS": "1"} | env, stdout=subprocess.DEVNULL)
    try:
        yield process
    finally:
        for each in with_children(process):
            with contextlib.suppress(psutil.Error):
                each.kill()
        process.wait()


def with_children(process: psutil.Process) -> list[psutil.Process]:
    try:
        return [process, *process.children(recursive=True)]
    except psutil.Error:
        return []


@contextlib.contextmanager
def job(
    folder: Path, hosts: int, workers: int, program: Sequence[object], *flags: str
) -> Iterator[list[psutil.Process]]:
    """Yields the hosts. `flags` are the coordinator's. A worker finds its host's number in `HOST`."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    instep, token = Path(sys.executable).with_name("instep"), secrets.token_hex(16)
    with contextlib.ExitStack() as stack:

        def start(*words: object, **env: str) -> psutil.Process:
            return stack.enter_context(started([instep, *words], INSTEP_TOKEN=token, **env))

        limits = ["--min-workers", hosts * workers, "--patience", 60, "--store", (folder / "store").as_uri(), *flags]
        start("coordinator", "--listen", address, "--dir", folder / "ledger", *limits)
        start("init", "--join", address).wait()
        run = ["run", "--join", address, "--workers", workers]
        yield [start(*run, "--dir", folder / f"host{at}", "--", *program, HOST=str(at)) for at in range(hosts)]
