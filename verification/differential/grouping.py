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
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, distribute_tensor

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
    mesh = init_device_mesh("cpu", (int(case["group_size"]),))
    # FSDP needs tied weights to be in one module of its own.
    for module in [model] if case["model"] == "tied" else [model.first, model.second, model]:
        fully_shard(module, mesh=mesh)


def cut_like(own: Any, value: Any) -> Any:
    """A checkpoint's tensor, sharded if it belongs to a sharded one."""
    if not (isinstance(own, DTensor) and isinstance(value, torch.Tensor) and value.shape == own.shape):
        return value
    return distribute_tensor(value, own.device_mesh, own.placements, src_data_rank=None)


def whole(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.full_tensor() if isinstance(tensor, DTensor) else tensor
