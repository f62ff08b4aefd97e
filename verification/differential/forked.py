"""Processes that are forked from a server which has imported the libraries, since that takes longer than a case."""

import contextlib
import importlib
import multiprocessing
import os
import random
import signal
import threading
from collections.abc import Iterable
from pathlib import Path

_CONTEXT = multiprocessing.get_context("forkserver")
_LIBRARIES = {
    "loop": ["accelerate", "datasets"],
    "groups": ["datasets", "torch.distributed.fsdp"],
    "diloco": ["datasets"],
    "trainer": ["transformers.trainer"],
    "lightning": ["lightning"],
}
_LOCK = threading.Lock()
"""Starting a process polls all others, and only one thread may read an exit code."""


def preload(fronts: Iterable[str]) -> None:
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", CUDA_VISIBLE_DEVICES="", HF_HUB_OFFLINE="1")
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    libraries = [library for front in fronts for library in _LIBRARIES[front]]
    _CONTEXT.set_forkserver_preload(["torch", "torch._dynamo", "pyarrow.parquet", *libraries])


class Forked:
    """Calls `function`, such as "loop.train", of this package."""

    def __init__(self, function: str, arguments: tuple[object, ...], env: dict[str, str], output: Path) -> None:
        self.output = output
        output.touch()
        self._process = _CONTEXT.Process(target=_main, args=(function, arguments, env, output))
        with _LOCK:
            self._process.start()
        assert self._process.pid is not None
        self.pid = self._process.pid

    @property
    def exit_code(self) -> int | None:
        with _LOCK:
            return self._process.exitcode

    def resume(self) -> None:
        if self.exit_code is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, signal.SIGCONT)

    def kill(self) -> None:
        """Also kills its loaders' processes, and the rest of its group."""
        if self.exit_code is None:
            for kill in os.killpg, os.kill:
                with contextlib.suppress(ProcessLookupError):
                    kill(self.pid, signal.SIGKILL)


def _main(function: str, arguments: tuple[object, ...], env: dict[str, str], output: Path) -> None:
    import numpy as np
    import torch

    os.setpgid(0, 0)
    os.environ.clear()
    os.environ.update(env)
    os.chdir(output.parent)
    with output.open("ab") as file:
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)
    # As in a new interpreter, loaders fork, and no two processes have the same seeds.
    multiprocessing.set_start_method("fork", force=True)
    np.random.seed(random.getrandbits(32))
    torch.manual_seed(random.getrandbits(32))
    module, name = function.split(".")
    getattr(importlib.import_module(f"{__package__}.{module}"), name)(*arguments)
