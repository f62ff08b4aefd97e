"""Makes a worker a group of processes, as `instep run --processes` does, and shards its model."""

import contextlib
import os
import signal
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FSDPModule, fully_shard
from torch.distributed.tensor import DTensor, distribute_tensor
from torch.nn.parallel import DistributedDataParallel

from .case import Case


@contextlib.contextmanager
def in_a_group(case: Case) -> Iterator[None]:
    """Forks the worker's other processes, which end with the block. If any fails, all are killed."""
    head, count = os.getpid(), int(case["group_size"])
    followers: list[int] = []
    process = 0
    for number in range(1, count):
        if (pid := os.fork()) == 0:
            process, followers = number, []
            break
        followers.append(pid)
    os.environ["INSTEP_GROUP"] = f"{process}/{count}/{Path(f'{head}.socket').absolute()}"
    try:
        rendezvous = Path(f"{head}.rendezvous").absolute().as_uri()
        torch.distributed.init_process_group("gloo", rendezvous, rank=process, world_size=count)
        yield
        assert not any(os.waitpid(pid, 0)[1] for pid in followers)
    except BaseException:
        traceback.print_exc()
        os.killpg(head, signal.SIGKILL)
        raise
    if process:
        os._exit(0)


def is_head() -> bool:
    return os.getpid() == os.getpgid(0)


def shard(model: Any, case: Case) -> None:
    modules = [model.first, model.second] + ([] if case["sharded"] == "partly" else [model])
    # FSDP needs tied weights to be in one module of its own.
    for index, module in enumerate([model] if case["model"] == "tied" else modules):
        name = "experts" if case["meshes"] == "two" and index == 1 else "dense"
        fully_shard(module, mesh=init_device_mesh("cpu", (int(case["group_size"]),), mesh_dim_names=(name,)))


def set_sync(model: Any, *, is_on: bool) -> None:
    """As a loop that accumulates gradients does, under DDP or FSDP."""
    if isinstance(model, DistributedDataParallel):
        model.require_backward_grad_sync = is_on
    for module in model.modules():
        if isinstance(module, FSDPModule):
            module.set_requires_gradient_sync(is_on, recurse=False)


def cut_like(own: Any, value: Any) -> Any:
    """A checkpoint's tensor, sharded if it belongs to a sharded one."""
    if not (isinstance(own, DTensor) and isinstance(value, torch.Tensor) and value.shape == own.shape):
        return value
    return distribute_tensor(value, own.device_mesh, own.placements, src_data_rank=None)


def whole(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.full_tensor() if isinstance(tensor, DTensor) else tensor
