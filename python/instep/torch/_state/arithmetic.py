"""Keeps the optimizer's rounding the same on every worker, since replicas are compared bit for bit.

Four things change it (journal/rounding.md). PyTorch's global settings, such as the number of threads, are made
the job's during `apply`. So are its random numbers. The kernels that PyTorch and MKL choose for the CPU can only be
chosen before they load, and so are checked. Compiled code is run uncompiled.
"""

import contextlib
import hashlib
import os
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch

from ..._errors import StateMismatch, UsageError, changed_state
from ..._native import note_wrong_arguments
from .._adamw.norm import clip_exactly
from .._adamw.optimizer import AdamW

ADVICE = (
    "Give every worker the same PyTorch build and the same kernels. On a fleet of mixed CPUs, start the job with "
    "ATEN_CPU_CAPABILITY=avx2 and MKL_CBWR=COMPATIBLE on every host. If it has both Intel and AMD, the job must also "
    "begin with a stock optimizer that has fused=True, and without hooks or on_apply. A job that begins with "
    "instep.torch.AdamW needs none of this"
)
COMPILED_HINT = (
    "hint: an earlier version took this step. If the program has used torch.compile on the optimizer or in on_apply, "
    "the step may have run with that or without it, so try both. New steps never run compiled code"
)
_SWITCHES = ("ATEN_CPU_CAPABILITY", "MKL_CBWR", "MKL_ENABLE_INSTRUCTIONS")
# Setting this to 1 lets a job move to machines whose kernels round differently. It is off because workers that differ
# get different hashes, and can't replay each other's steps. Turn it on to move a cleanly stopped job to machines that
# are all alike. The gain was not measured. See journal/torch-adapter.md.
_OVERRIDE = "INSTEP_TORCH_ANY_KERNELS"
_FUSED_PROBE = "fused probe"
_PORTABLE_PROBE = "portable probe"


class _Setting(NamedTuple):
    """One of PyTorch's global settings, as a value that can be saved."""

    read: Callable[[], Any]
    write: Callable[[Any], object]


def _settings() -> dict[str, _Setting]:
    settings = {
        "threads": _Setting(torch.get_num_threads, torch.set_num_threads),
        "default type": _Setting(
            lambda: str(torch.get_default_dtype()).removeprefix("torch."),
            lambda name: torch.set_default_dtype(getattr(torch, name)),
        ),
    }
    if not hasattr(torch.backends, "fp32_precision"):
        precision = _Setting(torch.get_float32_matmul_precision, torch.set_float32_matmul_precision)
        return settings | {"precision": precision}
    # From PyTorch 2.9 on each backend has its own, and the older function fails if a program has used those.
    for name in "cuda", "mkldnn":
        matmul = getattr(torch.backends, name).matmul
        read, write = partial(getattr, matmul, "fp32_precision"), partial(setattr, matmul, "fp32_precision")
        settings[f"{name} precision"] = _Setting(read, write)
    return settings


class Arithmetic:
    """How the job's first worker rounds. It is part of the state, so every joiner receives it."""

    def __init__(
        self, device: torch.device, *, is_only_fused: bool = False, is_portable: bool = False, may_draw: bool = True
    ) -> None:
        """A step that `is_only_fused` calls nothing of MKL, whose square root differs between Intel and AMD.

        One that `is_portable` has only `instep.torch.AdamW`, which should give the same probe on every device.
        """
        self._device = device
        self._settings = _settings()
        self._ours = {name: setting.read() for name, setting in self._settings.items()}
        probe = {_PORTABLE_PROBE: _portable_probe(device)} if is_portable else {"probe": _probe(device)}
        self._may_draw = may_draw
        # A sharded state must be laid out alike in all processes, and each may have a seed of its own.
        self._ours |= {"seed": str(torch.initial_seed() if may_draw else 0), **probe, "setup": _setup(device)}
        if is_only_fused and device.type == "cpu":
            self._ours[_FUSED_PROBE] = _probe(device, fused=True)
        self._jobs: dict[str, Any] = self._ours

    def state_dict(self) -> dict[str, Any]:
        return dict(self._jobs)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        probe = next((it for it in (_PORTABLE_PROBE, _FUSED_PROBE, "probe") if it in state and it in self._ours), None)
        if probe is None:
            note_wrong_arguments()
            raise StateMismatch(
                f"{'the job' if _PORTABLE_PROBE in state else 'this worker'} has only instep.torch.AdamW, and "
                f"{'this worker' if _PORTABLE_PROBE in state else 'the job'} has another optimizer, which rounds "
                "otherwise\nhint: keep the job's. To change it, begin a new job from a checkpoint, with start_step="
            )
        if state[probe] != self._ours[probe] and os.environ.get(_OVERRIDE) != "1":
            raise StateMismatch(
                f"this worker's optimizer would round differently from the job's: it runs {self._ours['setup']}, "
                f"and the job began on {state['setup']}. {ADVICE}. To move a job that was stopped cleanly "
                f"to other machines, all alike, set {_OVERRIDE}=1"
            )
        self._jobs = state

    @contextlib.contextmanager
    def as_the_job(self, step: int) -> Iterator[None]:
        """Switches to the job's settings and to this step's random numbers, and afterwards back to the loop's own."""
        with contextlib.ExitStack() as undo:
            for name, setting in self._settings.items():
                ours = setting.read()
                if (jobs := self._jobs.get(name, ours)) != ours:
                    setting.write(jobs)
                    undo.callback(setting.write, ours)
            digest = hashlib.blake2b(f"{self._jobs['seed']} {step}".encode(), digest_size=8).digest()
            for generator in generators_of(self._device):
                undo.callback(generator.set_state, generator.get_state())
                generator.manual_seed(int.from_bytes(digest, "little"))
            seeded = [] if self._may_draw else [(each, each.get_state()) for each in generators_of(self._device)]
            yield
            if not all(torch.equal(generator.get_state(), state) for generator, state in seeded):
                raise changed_state(
                    f"the optimizer or on_apply has drawn random numbers in step {step}. Every process draws the same, "
                    "so all shards of a tensor would get the same noise\nhint: with a sharded model, draw whole "
                    "tensors from a torch.Generator in extra_state=, and use each process's rows of them"
                )


def uncompiled(function: Callable[..., None]) -> Callable[..., None]:
    """The function, with everything that it calls run as it is written.

    A compiler rounds in its own way, and whether it runs depends on what the process has compiled before.
    """

    if not hasattr(torch.compiler, "set_stance"):
        note_wrong_arguments()
        raise UsageError(
            f"PyTorch {torch.__version__} can't turn compiled code off, so a replay might round otherwise\n"
            "hint: install PyTorch 2.6 or later"
        )

    def run(*arguments: object) -> None:
        with torch.compiler.set_stance("force_eager"), torch.jit.optimized_execution(False):  # type: ignore[attr-defined]
            function(*arguments)

    # The loop may call `commit` from a compiled function, in which no stance can be set.
    return torch.compiler.disable(run)  # type: ignore[no-any-return, no-untyped-call]


def generators_of(device: torch.device) -> list[torch.Generator]:
    """Those that an optimizer draws from, for noise or for stochastic rounding."""
    if device.type == "cpu":
        return [torch.default_generator]
    on_devices = getattr(getattr(torch, device.type, None), "default_generators", ())
    return [torch.default_generator, *(each for each in on_devices if each.device == device)]


def _portable_probe(device: torch.device) -> str:
    """Like `_probe`, with inputs that no device has computed. Some squares are subnormal, and no `eps` hides that."""
    numbers = np.arange(2015) * 7919 % 2003 - 1001
    values = np.ldexp(numbers / 977, numbers % 3 * -31).astype(np.float32)
    weight = torch.nn.Parameter(torch.tensor(values, device=device))
    optimizer = AdamW([weight], lr=0.1, eps=1e-30)
    for shift in range(1, 4):
        weight.grad = torch.tensor(np.roll(values, shift), device=device)
        clip_exactly([weight.grad], 1.0)
        optimizer.step()
    return hashlib.blake2b(weight.numpy(force=True).tobytes(), digest_size=8).hexdigest()


def _probe(device: torch.device, fused: bool | None = None) -> str:
    """A digest of three clipped AdamW steps, on a tensor too small for threads and too odd for whole vectors."""
    # Division is rounded alike everywhere; random numbers are not, and would disturb the user's seed.
    values = (torch.arange(2015, device=device) * 7919 % 2003 - 1001).to(torch.float32) / 977
    weight = torch.nn.Parameter(values / 1024)
    optimizer = torch.optim.AdamW([weight], lr=0.1, fused=fused)
    for shift in range(1, 4):
        weight.grad = values.roll(shift)
        torch.nn.utils.clip_grad_norm_(weight, 1.0)
        optimizer.step()
    return hashlib.blake2b(weight.numpy(force=True).tobytes(), digest_size=8).hexdigest()


def _setup(device: torch.device) -> str:
    kernels = torch.backends.cpu.get_cpu_capability() if device.type == "cpu" else device.type
    switches = [f"{name}={os.environ[name]}" for name in _SWITCHES if name in os.environ]
    return f"PyTorch {torch.__version__} ({', '.join([kernels, *switches])})"
