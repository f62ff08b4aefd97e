"""Times `instep.torch.AdamW` and its clip beside PyTorch's, and checks a GPU's bits against the CPU's.

    python benchmarks/adapter/adamw.py --width 512 --layers 8
    python benchmarks/adapter/adamw.py --device cuda --check

The default model has 1.3 billion parameters. `--check` also kills a job on the device, and again on the CPU. Each time
it goes on from its log on the other.
"""

import argparse
import functools
import hashlib
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import torch
from torch import nn

import instep.torch
from instep.torch._adamw import kernels
from instep.torch._adamw.norm import clip_exactly

TYPES = torch.float32, torch.bfloat16, torch.float16
STEPS_OF_A_PROCESS = 4


def noise(size: int, seed: int, least: int, most: int) -> torch.Tensor:
    """With exponents of two between these."""
    random = np.random.default_rng([size, seed])
    return torch.from_numpy(np.ldexp(random.uniform(-2, 2, size), random.integers(least, most + 1, size))).float()


def digest(tensors: list[torch.Tensor]) -> str:
    data = b"".join(it.detach().cpu().reshape(-1).view(torch.uint8).numpy().tobytes() for it in tensors)
    return hashlib.sha256(data).hexdigest()[:16]


def trained(device: str, dtype: torch.dtype, options: dict[str, Any]) -> tuple[list[float], str]:
    """The gradients reach from subnormal numbers to those whose square overflows. One tensor is not aligned."""
    weights = [
        nn.Parameter(noise(size, 0, -8, 0).to(dtype).to(device)[skip:])
        for size, skip in ((1, 0), (9001, 1), (300_000, 0))
    ]
    optimizer, norms = instep.torch.AdamW(weights, **options), []
    for step, (most, largest_norm) in enumerate([(-64, 1e-9), (-60, 1.0), (0, 0.3), (12, 7.0), (70, float("inf"))]):
        gradients = [noise(len(it), step, -152, most).to(dtype).to(device) for it in weights]
        for weight, gradient in zip(weights, gradients, strict=True):
            weight.grad = gradient
        norms.append(clip_exactly(gradients, largest_norm if dtype != torch.float16 or most < 15 else 1.0))
        optimizer.step()
    return norms, digest([*weights, *(it for entry in optimizer.state.values() for it in entry.values())])


def check_bits(device: str) -> bool:
    is_right = kernels._kernels_for(torch.empty(0, device=device).device, torch.float32) is not None
    print(f"the device has its kernels: {is_right}")
    for dtype in TYPES:
        for options in {"eps": 1e-35}, {"eps": 0, "amsgrad": True, "maximize": True, "lr": 0.1}:
            expected, fused = repr(trained("cpu", dtype, options)), repr(trained(device, dtype, options))
            with mock.patch.object(kernels, "_kernels_for", return_value=None):
                plain = repr(trained(device, dtype, options))
            print(f"{dtype}, {options}: the CPU's bits: kernel {fused == expected}, plain {plain == expected}")
            if not expected == fused == plain:
                print(expected, fused, plain, sep="\n")
                is_right = False
    return is_right


def program(device: str) -> tuple[nn.Module, torch.optim.Optimizer, Callable[[int], None]]:
    model = nn.ParameterList([noise(size, 0, -8, 0) for size in (5, 70_001, 1_000_000)]).to(device)

    def backward(number: int) -> None:
        """Its gradients are the same on every device."""
        torch.stack(
            [(it * noise(len(it), number, -30, 0).to(device)).sum() for it in model.parameters()]
        ).sum().backward()  # type: ignore[no-untyped-call]

    return model, instep.torch.AdamW(model.parameters(), 0.01), backward


def work(folder: Path, other: str) -> None:
    """Each process takes some steps and is killed. The second is on the CPU."""
    (folder / f"start-{os.getpid()}").touch()
    life = len(list(folder.glob("start-*")))
    device, replayed = "cpu" if life == 2 else other, list[bool]()
    model, optimizer, backward = program(device)
    note = lambda update: replayed.append(update.replayed)  # noqa: E731
    with instep.torch.join(model, optimizer, batch=1, clip_grad_norm=1, on_apply=note, local=[replayed]) as job:
        for step in job.steps(3 * STEPS_OF_A_PROCESS):
            backward(step.number)
            step.commit()
            if step.number == life * STEPS_OF_A_PROCESS:
                print(f"process {life} on {device} has replayed {sum(replayed)} steps", flush=True)
                if life < 3:
                    job.flush()
                    os.kill(os.getpid(), signal.SIGKILL)
    print(f"the job ends with {digest(list(model.parameters()))}", flush=True)


def check_job(job: "subprocess.Popen[str]") -> bool:
    model, optimizer, backward = program("cpu")
    for number in range(1, 3 * STEPS_OF_A_PROCESS + 1):
        backward(number)
        clip_exactly([it.grad for it in model.parameters() if it.grad is not None], 1)
        optimizer.step()
        optimizer.zero_grad()
    output = job.communicate()[0]
    is_right = f"ends with {digest(list(model.parameters()))}" in output and output.count("replayed 0 steps") == 1
    print(*(line for line in output.splitlines() if not is_right or "has replayed" in line), sep="\n")
    print(f"the job has a plain loop's bits: {is_right}")
    return is_right


def compare(name: str, device: str, **calls: Callable[[], object]) -> None:
    """In turns, each from an idle device until it is idle again."""
    times: dict[str, list[float]] = {key: [] for key in calls}
    for _ in range(18):
        for key, call in calls.items():
            began = time.perf_counter()
            call()
            torch.get_device_module(device).synchronize()
            times[key].append(1000 * (time.perf_counter() - began))
    ours, theirs = (statistics.median(each[3:]) for each in times.values())
    ranges = "; ".join(f"{key} {min(each[3:]):.2f} to {max(each[3:]):.2f}" for key, each in times.items())
    print(f"{name}: {ours:.2f} ms against {theirs:.2f}, which is {ours / theirs:.2f} times ({ranges})", flush=True)


def measure(device: str, dtype: torch.dtype, width: int, layers: int) -> None:
    block = [(width, width)] * 4 + [(4 * width, width), (width, 4 * width), (4 * width,)] + [(width,)] * 9
    shapes = [(50257 * width // 2048, width), (width,), (width,), (width,), *block * layers]
    weights = [nn.Parameter(torch.randn(shape, dtype=dtype, device=device)) for shape in shapes]
    gradients = [torch.randn_like(weight) for weight in weights]
    for weight, gradient in zip(weights, gradients, strict=True):
        weight.grad = gradient
    name = f"{sum(map(torch.numel, weights)) / 1e6:.1f}M of {dtype} in {len(weights)} tensors"
    ours, stock = instep.torch.AdamW(weights), torch.optim.AdamW(weights, fused=True)
    compare(f"{name}, step", device, instep=ours.step, fused=stock.step)
    # A limit that keeps falling makes every call multiply.
    limits = (0.5**power for power in range(100))
    stock_clip = functools.partial(nn.utils.clip_grad_norm_, weights, foreach=True)
    compare(
        f"{name}, clip", device, instep=lambda: clip_exactly(gradients, next(limits)), stock=lambda: stock_clip(1.0)
    )
    compare(
        f"{name}, norm",
        device,
        instep=lambda: kernels.squares(gradients),
        stock=lambda: nn.utils.get_total_norm(gradients, foreach=True),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--width", type=int, nargs="+", default=[2048])
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--worker-in", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.worker_in:
        return work(args.worker_in, args.device)
    is_right = True
    if args.check:
        with tempfile.TemporaryDirectory() as folder:
            command = shutil.which(
                "instep", path=os.pathsep.join([os.path.dirname(sys.executable), *os.get_exec_path()])
            )
            host = [command or "instep", "run", "--workers", "1", "--patience", "120", "--dir", f"{folder}/job"]
            worker = [sys.executable, __file__, "--device", args.device, "--worker-in", folder]
            with subprocess.Popen(
                [*host, "--", *worker], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as job:
                is_right = check_bits(args.device) & check_job(job)
    for width in args.width:
        for dtype in TYPES[:2]:
            measure(args.device, dtype, width, args.layers)
    sys.exit(not is_right)


if __name__ == "__main__":
    main()
