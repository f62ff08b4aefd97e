"""Counts the bytes that each worker moves to and from its accelerator in a step, on the tests' simulated device.

    .venv/bin/python benchmarks/adapter/device_bytes.py [--workers 64] [--layers 4] [--steps 48]

The workers are forked, so that they share PyTorch's memory. The mean includes the snapshots that fall in those steps.
"""

import argparse
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
from torch import nn

import instep.torch

WIDTH, WARM_UP = 1024, 4
TESTS = Path(__file__).resolve().parents[2] / "tests"


def train(layers: int, steps: int) -> list[tuple[float, int]]:
    """For each step, the bytes moved over those of the gradients, and the times that the loop has waited."""
    sys.path.append(str(TESTS))
    from fake_accelerator import counts

    torch.manual_seed(0)
    model = nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(layers))).to("fake")
    x, gradients, moved = torch.randn(1, WIDTH).to("fake"), sum(it.nbytes for it in model.parameters()), []
    with instep.torch.join(model, torch.optim.AdamW(model.parameters()), batch=1, clip_grad_norm=1.0) as job:
        for step in job.steps(WARM_UP + steps + 1):
            moved.append(((counts["to host"] + counts["to device"]) / gradients, counts["waits"]))
            counts.clear()
            model(x).sin().mean().backward()
            step.advance()
    return moved[WARM_UP + 1 :]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--steps", type=int, default=48)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    # The first optimizer imports much of PyTorch.
    torch.optim.AdamW([nn.Parameter(torch.zeros(1))])
    with tempfile.TemporaryDirectory() as folder:
        socket = os.environ["INSTEP_AGENT"] = f"{folder}/socket"
        limits = [f"--workers={arguments.workers}", f"--min-workers={arguments.workers}", "--patience=300"]
        command = [Path(sys.executable).with_name("instep"), "run", *limits, f"--dir={folder}/job", "--attach", socket]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as host:
            try:
                while not os.path.exists(socket) and host.poll() is None:
                    time.sleep(0.01)
                with multiprocessing.get_context("fork").Pool(arguments.workers) as pool:
                    workers = pool.starmap(train, [(arguments.layers, arguments.steps)] * arguments.workers, 1)
            finally:
                host.terminate()
    means = [statistics.mean(ratio for ratio, _ in steps) for steps in workers]
    waits = statistics.median(count for steps in workers for _, count in steps)
    print(f"times the gradients: {statistics.mean(means):.3f}, at worst {max(means):.3f}; {waits} waits a step")


if __name__ == "__main__":
    main()
