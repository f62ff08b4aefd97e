"""PyTorch on Gloo under torchrun: DistributedDataParallel itself, or its all-reduce on fused buffers.

A fault restarts every worker, from a checkpoint that rank 0 writes after each step.
"""

import os
import signal
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import timedelta
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from peers.workers.work import Group, Work


class Checkpoint:
    """As cheap as one can be: written in the background, never synced, and seen by every host."""

    def __init__(self, work: Work) -> None:
        self.work, self.path = work, work.folder / "checkpoint.npz"
        self.writer = ThreadPoolExecutor(1)
        self.writing: Future[None] | None = None

    def load(self) -> None:
        step = torch.zeros(1, dtype=torch.int64)
        if dist.get_rank() == 0 and self.path.exists():
            with np.load(self.path) as saved:
                step[0], self.work.state[:] = int(saved["step"]), saved["state"]
        dist.broadcast(step, 0)
        dist.broadcast(torch.from_numpy(self.work.state), 0)
        self.work.step = int(step)

    def save(self) -> None:
        if dist.get_rank() == 0 and (self.writing is None or self.writing.done()):
            self.writing = self.writer.submit(self._write, self.work.step, self.work.state.copy())

    def _write(self, step: int, state: Any) -> None:
        partial = self.path.with_name(f"{os.getpid()}.npz")
        np.savez(partial, step=step, state=state)
        partial.replace(self.path)


class Layer(torch.autograd.Function):
    """A group of parameters whose backward pass takes as long as the workload says."""

    @staticmethod
    def forward(ctx: Any, x: torch.Tensor, model: "Model", group: Group, *_: Any) -> torch.Tensor:
        ctx.model, ctx.group = model, group
        return x.clone()

    @staticmethod
    def backward(ctx: Any, *dx: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        ctx.model.work.compute(ctx.group)
        # Fresh views, which autograd takes as the gradients without copying them.
        return dx[0], None, None, *ctx.model.split(ctx.model.work.gradient, ctx.group)


class Model(torch.nn.Module):
    def __init__(self, work: Work) -> None:
        super().__init__()
        self.work, self.sizes = work, np.diff(work.offsets).tolist()
        self.layers = [
            (group, [torch.nn.Parameter(part) for part in self.split(work.state, group)])
            for group in reversed(work.groups())
        ]
        self.named = torch.nn.ParameterList(p for _, group in self.layers for p in group)

    def split(self, flat: Any, group: Group) -> tuple[torch.Tensor, ...]:
        sizes = self.sizes[group.tensors.start : group.tensors.stop]
        return torch.from_numpy(flat[group.elements]).split_with_sizes(sizes)

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        for group, parameters in self.layers:
            x = Layer.apply(x, self, group, *parameters)
        return x


def with_ddp(work: Work) -> Any:
    model = Model(work)
    parameters, flat = list(model.parameters()), torch.from_numpy(work.gradient)
    ddp = DistributedDataParallel(
        model,
        bucket_cap_mb=work.tuning["bucket_mb"],
        gradient_as_bucket_view=True,
        init_sync=False,
    )

    def step() -> None:
        for parameter in parameters:
            parameter.grad = None
        ddp(torch.zeros(())).backward()
        torch.cat([p.grad for p in parameters if p.grad is not None], out=flat)
        work.apply(dist.get_world_size(), 1)

    return step


def with_fused_buffers(work: Work) -> Any:
    flat, groups = torch.from_numpy(work.gradient), work.groups(work.tuning["bucket_share"])

    def step() -> None:
        pending = [dist.all_reduce(flat[g.elements], async_op=True) for g in work.backward(groups)]
        for reduction in pending:
            reduction.wait()
        work.apply(dist.get_world_size(), 1 / dist.get_world_size())

    return step


def in_two_levels(work: Work) -> Any:
    """Gloo's all-reduce is one ring, whose messages grow with the square of the fleet. This avoids it by hand."""
    size, rank, per_host = dist.get_world_size(), dist.get_rank(), work.workload.workers_per_host
    host, _ = dist.new_subgroups(per_host)
    leaders: Any = dist.new_group(list(range(0, size, per_host)))
    leader = rank - rank % per_host
    flat, groups = torch.from_numpy(work.gradient), work.groups(share=1)

    def step() -> None:
        for group in work.backward(groups):
            dist.reduce(flat[group.elements], leader, group=host)
            if rank == leader:
                dist.all_reduce(flat[group.elements], group=leaders)
            dist.broadcast(flat[group.elements], leader, group=host)
        work.apply(size, 1 / size)

    return step


def main() -> None:
    # The handler inherited from the agent can't run while Gloo blocks, which would delay restarts.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    work = Work()
    dist.init_process_group("gloo", timeout=timedelta(seconds=work.tuning["connect_timeout_s"]))
    checkpoint = Checkpoint(work) if work.workload.faults else None
    if checkpoint:
        checkpoint.load()
    step = {"ddp": with_ddp, "fused": with_fused_buffers, "two-level": in_two_levels}[work.tuning["submit"]](work)
    dist.barrier()
    # Only now: a timeout short enough to notice a silent host would break the start.
    dist.set_timeout(timedelta(seconds=work.tuning["timeout_s"]))
    work.begin()
    while True:
        step()
        if checkpoint:
            checkpoint.save()


if __name__ == "__main__":
    main()
