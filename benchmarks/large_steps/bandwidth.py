"""Times steps without compute, under instep and Gloo in turns, and counts the processor time of each GB.

    PYTHONPATH=benchmarks taskset -c 0-7 .venv/bin/python -m large_steps.bandwidth --mib 256 --hosts 4 --workers 1

Both copy 400 tensors in, and give every worker their mean. Only instep encrypts and saves. Both ends of every tensor
are checked in every step. `core_s` is for each GB of one step and for one host: of all its processes, and of its agent.
`warm_up_ms` is a step before the timed ones, while the buffers get their pages, which is slow in some virtual machines.
"""

import argparse
import contextlib
import json
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import psutil
from numpy.typing import NDArray

import instep
from large_steps import fleet

TENSORS = 400
DTYPES = {"f32": np.dtype(np.float32), "bf16": np.dtype(ml_dtypes.bfloat16)}
BUCKET_BYTES = 25 << 20


class Gradients:
    """A transformer's shapes. Each member's are the same small numbers, times 1 or 3, so that every sum is exact."""

    def __init__(self, args: argparse.Namespace, rank: int) -> None:
        layer = [2048, 1, 2048, 1, 2048, 1, 2048, 1, 1, 1, 8192, 4, 8192, 1, 1, 1]
        shares, dtype = np.array([*(layer * TENSORS)[: TENSORS - 1], 50272]), DTYPES[args.dtype]
        self.ends = np.cumsum(np.maximum(2, shares / shares.sum() * (args.mib << 20) / dtype.itemsize).astype(int))
        self.factor = 1 + 2 * (rank % 2)
        self.flat = np.resize((2 ** np.arange(13.0) * self.factor).astype(dtype), self.ends[-1])
        self.tensors = self.cut(self.flat)

    def cut(self, flat: NDArray[Any]) -> list[NDArray[Any]]:
        return np.split(flat, self.ends[:-1])

    def begin(self, step: int) -> None:
        self.flat[self.ends - 1] = 2 ** (step % 13) * self.factor

    def check(self, step: int, results: Sequence[NDArray[Any]]) -> None:
        for tensor, result in zip(self.tensors, results, strict=True):
            if (float(result[0]), float(result[-1])) != (2 * float(tensor[0]) / self.factor, 2 * 2 ** (step % 13)):
                raise AssertionError(f"step {step} has a wrong result")


def instep_worker(args: argparse.Namespace, ends: list[float]) -> None:
    gradients = Gradients(args, int(os.environ["HOST"]) * args.workers + int(os.environ["LOCAL_RANK"]))
    names = [f"t{index}" for index in range(TENSORS)]
    state = {f"s{copy}": np.full(args.mib << 18, copy + 1, np.float32) for copy in range(args.state_ratio)}

    def apply(update: instep.Update) -> None:
        gradients.check(update.step, [update[name] for name in names])

    with instep.join(state, apply, batch=1, local=[gradients], round_partial_sums=args.round_partial_sums) as job:
        for step in job.steps(until=args.warm_up + args.steps + 1):
            gradients.begin(step.number)
            for name, tensor in zip(names, gradients.tensors, strict=True):
                step.submit(name, tensor)
            if step.advance():
                ends.append(time.monotonic())


def gloo_worker(args: argparse.Namespace, ends: list[float]) -> None:
    import torch
    import torch.distributed as dist

    rank, world = int(os.environ["RANK"]), args.hosts * args.workers
    dist.init_process_group("gloo", (args.dir / "meeting").as_uri(), rank=rank, world_size=world)
    gradients = Gradients(args, rank)
    results = np.zeros_like(gradients.flat)
    dtype = {"f32": torch.float32, "bf16": torch.bfloat16}[args.dtype]
    own, flat = (torch.from_numpy(it.view(np.uint8)).view(dtype) for it in (gradients.flat, results))
    buckets = [torch.split(it, BUCKET_BYTES // results.itemsize) for it in (own, flat)]
    for step in range(1, args.warm_up + args.steps + 2):
        gradients.begin(step)
        # DDP's copy into a bucket divides too.
        sums = [dist.all_reduce(torch.div(a, world, out=b), async_op=True) for a, b in zip(*buckets, strict=True)]
        for each in sums:
            each.wait()
        gradients.check(step, gradients.cut(results))
        ends.append(time.monotonic())
    dist.destroy_process_group()


def watch(parents: list[psutil.Process]) -> NDArray[Any]:
    """Waits for them. A row has the time, and the processor time so far of all processes and of the parents."""
    rows, used = [], {}
    while any(parent.poll() is None for parent in parents) and not any(parent.poll() for parent in parents):
        for process in (each for parent in parents for each in fleet.with_children(parent)):
            with contextlib.suppress(psutil.Error):
                used[process.pid] = sum(process.cpu_times()[:2])
        rows.append((time.monotonic(), sum(used.values()), sum(used.get(parent.pid, 0) for parent in parents)))
        time.sleep(0.1)
    if any(parent.poll() for parent in parents):
        sys.exit("a process has failed")
    return np.array(rows)


def measure(args: argparse.Namespace, runtime: str) -> dict[str, float]:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir)))
        program = [sys.executable, "-m", __spec__.name, *sys.argv[1:], "--worker", runtime, "--dir", folder]
        if runtime == "instep":
            parents = stack.enter_context(fleet.job(folder, args.hosts, args.workers, program, *args.flags.split()))
        else:
            ranks = map(str, range(args.hosts * args.workers))
            parents = [stack.enter_context(fleet.started(program, RANK=it, GLOO_SOCKET_IFNAME="lo")) for it in ranks]
        times, *used = watch(parents).T
        ends = np.max([json.loads(path.read_text()) for path in folder.glob("*.json")], axis=0)
    span, gigabytes = ends[[args.warm_up - 1, -2]], args.steps * (args.mib << 20) / 1e9
    everyone, agents = (float(np.ptp(np.interp(span, times, it))) / gigabytes / args.hosts for it in used)
    figures = {
        "ms": float(np.ptp(span)) / args.steps * 1e3,
        "GB/s": gigabytes / float(np.ptp(span)),
        "core_s": everyone,
        "warm_up_ms": float(ends[args.warm_up - 1] - ends[0]) / (args.warm_up - 1) * 1e3,
    }
    return figures | ({"agent_core_s": agents} if runtime == "instep" else {})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mib", type=int, default=256, help="one worker's gradients")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--workers", type=int, default=1, help="on each host; there must be an even number in all")
    parser.add_argument("--dtype", default="f32", choices=DTYPES)
    parser.add_argument("--round-partial-sums", action="store_true")
    parser.add_argument("--state-ratio", type=int, default=0, help="instep's state, as a multiple of the gradients")
    parser.add_argument("--steps", type=int, default=12, help="that are timed")
    parser.add_argument("--warm-up", type=int, default=25, help="steps before those, 2 at least")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--runtimes", default="instep,gloo")
    parser.add_argument("--flags", default="", help="for the coordinator")
    parser.add_argument("--dir", type=Path, default="/dev/shm", help="for the store and the hosts' disks")
    parser.add_argument("--worker", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.hosts * args.workers % 2:
        parser.error("the number of all workers must be even")
    if args.worker:
        ends: list[float] = []
        {"instep": instep_worker, "gloo": gloo_worker}[args.worker](args, ends)
        (args.dir / f"{os.getpid()}.json").write_text(json.dumps(ends))
        return
    steps: dict[str, list[float]] = {runtime: [] for runtime in args.runtimes.split(",")}
    for runtime in list(steps) * args.turns:
        figures = measure(args, runtime)
        steps[runtime].append(figures["ms"])
        print(f"{runtime:6}", *(f"{name}={value:.2f}" for name, value in figures.items()), flush=True)
    if len(steps) == 2:
        print(f"instep/gloo = {statistics.median(steps['instep']) / statistics.median(steps['gloo']):.2f}")


if __name__ == "__main__":
    main()
