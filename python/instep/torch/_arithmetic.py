"""Keeps the optimizer's rounding the same on every worker, since replicas are compared bit for bit.

Two things change it (journal/torch-adapter.md): the number of threads, which is made the job's, and the kernels that
PyTorch and MKL choose for the CPU, which can only be chosen before they load, and so are checked.
"""

import contextlib
import hashlib
import os
from collections.abc import Iterator
from typing import Any

import torch

from .._errors import StateMismatch

ADVICE = (
    "Give every worker the same PyTorch build and the same kernels. On a fleet of mixed CPUs, start the job with "
    "ATEN_CPU_CAPABILITY=avx2 and MKL_CBWR=COMPATIBLE on every host"
)
_SWITCHES = ("ATEN_CPU_CAPABILITY", "MKL_CBWR", "MKL_ENABLE_INSTRUCTIONS")
_OVERRIDE = "INSTEP_TORCH_ANY_KERNELS"


class Arithmetic:
    """How the job's first worker rounds. It is part of the state, so every joiner receives it."""

    def __init__(self, device: torch.device) -> None:
        self._ours = {"threads": torch.get_num_threads(), "probe": _probe(device), "setup": _setup(device)}
        self._jobs: dict[str, Any] = self._ours

    def state_dict(self) -> dict[str, Any]:
        return dict(self._jobs)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if state["probe"] != self._ours["probe"] and os.environ.get(_OVERRIDE) != "1":
            raise StateMismatch(
                f"this worker's optimizer would round differently from the job's: it runs {self._ours['setup']}, "
                f"and the job began on {state['setup']}. {ADVICE}. To move a job that was stopped cleanly "
                f"to other machines, all alike, set {_OVERRIDE}=1"
            )
        self._jobs = state

    @contextlib.contextmanager
    def as_the_job(self) -> Iterator[None]:
        """Threads cut a tensor into pieces, which decides the order of a sum such as the gradient's norm."""
        ours, jobs = torch.get_num_threads(), self._jobs["threads"]
        if ours != jobs:
            torch.set_num_threads(jobs)
        try:
            yield
        finally:
            if ours != jobs:
                torch.set_num_threads(ours)


def _probe(device: torch.device) -> str:
    """A digest of three clipped AdamW steps, on a tensor too small for threads and too odd for whole vectors."""
    # Division is rounded alike everywhere; random numbers are not, and would disturb the user's seed.
    values = (torch.arange(2015, device=device) * 7919 % 2003 - 1001).to(torch.float32) / 977
    weight = torch.nn.Parameter(values / 1024)
    optimizer = torch.optim.AdamW([weight], lr=0.1)
    for shift in range(1, 4):
        weight.grad = values.roll(shift)
        torch.nn.utils.clip_grad_norm_(weight, 1.0)
        optimizer.step()
    return hashlib.blake2b(weight.numpy(force=True).tobytes(), digest_size=8).hexdigest()


def _setup(device: torch.device) -> str:
    kernels = torch.backends.cpu.get_cpu_capability() if device.type == "cpu" else device.type
    switches = [f"{name}={os.environ[name]}" for name in _SWITCHES if name in os.environ]
    return f"PyTorch {torch.__version__} ({', '.join([kernels, *switches])})"
