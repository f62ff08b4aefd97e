"""Times `instep.torch` against DDP on Gloo, in turns, on models of several shapes.

    .venv/bin/python benchmarks/adapter/ddp.py [MODEL ...] [--workers 2] [--turns 3] [--processes 4 [--sharded]]

With `--processes`, each worker is a group, and DDP has as many ranks as there are processes in all. With `--sharded`,
the model is under FSDP2 within each group, and PyTorch's own hybrid sharding takes the place of DDP.

Both sides train with AdamW, a schedule and clipping, on one thread, and must end with the same weights. Each line has
the mean step in ms without the first quarter of the steps, and the ratio of each turn. Lower is better.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor

PER_WORKER = 8
Loss = Callable[[nn.Module, torch.Tensor], torch.Tensor]


class Recipe(NamedTuple):
    model: nn.Module
    data: torch.Tensor
    loss: Loss
    steps: int


class Residual(nn.Sequential):
    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return x + 0.1 * torch.tanh(super().forward(x))


def regression(model: nn.Module, x: torch.Tensor) -> torch.Tensor:
    return (model(x) - x.roll(1, 1)).square().mean()


def blocks(count: int, width: int, steps: int) -> Recipe:
    model = nn.Sequential(*(Residual(nn.LayerNorm(width), nn.Linear(width, width)) for _ in range(count)))
    return Recipe(model, torch.randn(4096, width), regression, steps)


def convolutions() -> Recipe:
    layers = (Residual(nn.Conv2d(64, 64, 3, padding=1, bias=False), nn.BatchNorm2d(64)) for _ in range(50))
    return Recipe(nn.Sequential(*layers), torch.randn(256, 64, 8, 8), regression, 128)


def language_model(kind: str, tokens: int, steps: int, **settings: Any) -> Recipe:
    import transformers

    config = transformers.AutoConfig.for_model(kind, use_cache=False, **settings)
    data = torch.randint(config.vocab_size, (512, tokens))
    return Recipe(transformers.AutoModelForCausalLM.from_config(config), data, lambda m, x: m(x, labels=x).loss, steps)


LLAMA = {"vocab_size": 4096, "hidden_size": 256, "intermediate_size": 688, "num_attention_heads": 4}
MODELS: dict[str, Callable[[], Recipe]] = {
    "tiny": lambda: blocks(4, 64, 1024),
    "blocks": lambda: blocks(100, 64, 256),
    "wide": lambda: blocks(12, 1024, 64),
    "convolutions": convolutions,
    "llama": lambda: language_model("llama", 64, 64, num_hidden_layers=8, **LLAMA),
    # Its shape, with random weights.
    "distilgpt2": lambda: language_model("gpt2", 8, 16, n_layer=6, resid_pdrop=0, embd_pdrop=0, attn_pdrop=0),
}


class Fleet(NamedTuple):
    workers: int
    processes: int
    is_sharded: bool
    steps: int | None
    """In place of the model's own number."""

    @property
    def ranks(self) -> int:
        return self.workers * self.processes


def shard(model: nn.Module, mesh: Any) -> None:
    layers = next(it for it in model.modules() if isinstance(it, nn.ModuleList | nn.Sequential))
    for module in *layers, model:
        fully_shard(module, mesh=mesh)


def sampled_weights(model: nn.Module) -> torch.Tensor:
    wholes = (it.full_tensor() if isinstance(it, DTensor) else it for it in model.parameters())
    return torch.cat([it.detach().flatten()[::97].clone() for it in wholes])


def with_ddp(recipe: Recipe, optimizer: Any, scheduler: Any, fleet: Fleet) -> Iterator[None]:
    wrapped = recipe.model if fleet.is_sharded else nn.parallel.DistributedDataParallel(recipe.model)
    for done in range(recipe.steps):
        yield
        first = (done * fleet.ranks + torch.distributed.get_rank()) * PER_WORKER
        recipe.loss(wrapped, recipe.data[torch.arange(first, first + PER_WORKER) % len(recipe.data)]).backward()
        nn.utils.clip_grad_norm_(recipe.model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()


def with_instep(recipe: Recipe, optimizer: Any, scheduler: Any, fleet: Fleet) -> Iterator[None]:
    import instep.torch

    size = PER_WORKER * fleet.ranks
    with instep.torch.join(recipe.model, optimizer, scheduler=scheduler, clip_grad_norm=1.0, global_batch=size) as job:
        for step in job.steps(recipe.steps):
            yield
            recipe.loss(recipe.model, recipe.data[torch.tensor(step.samples) % len(recipe.data)]).backward()
            step.advance()


def work(side: str, name: str, fleet: Fleet, folder: Path) -> None:
    torch.set_num_threads(1)
    torch.manual_seed(0)
    recipe = MODELS[name]()
    recipe = recipe._replace(steps=fleet.steps or recipe.steps)
    first = sampled_weights(recipe.model)
    if side == "ddp" or fleet.processes > 1 or fleet.is_sharded:
        torch.distributed.init_process_group("gloo")
    if fleet.is_sharded:
        axes = {"workers": fleet.workers} if side == "ddp" else {}
        axes["processes"] = fleet.processes
        shard(recipe.model, torch.distributed.init_device_mesh("cpu", (*axes.values(),), mesh_dim_names=(*axes,)))
    optimizer = torch.optim.AdamW(recipe.model.parameters(), lr=1e-4)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda done: min(1.0, (done + 1) / 20))
    train = with_ddp if side == "ddp" else with_instep
    marks = [time.perf_counter() for _ in train(recipe, optimizer, scheduler, fleet)][recipe.steps // 4 :]
    moved = sampled_weights(recipe.model) - first
    if os.environ["LOCAL_RANK"] == "0":
        result = {"ms": 1e3 * (marks[-1] - marks[0]) / (len(marks) - 1), "moved": moved.tolist()}
        (folder / "result.json").write_text(json.dumps(result))
    if torch.distributed.is_initialized():
        torch.distributed.barrier()
        torch.distributed.destroy_process_group()


def run(side: str, name: str, fleet: Fleet) -> dict[str, Any]:
    sizes = [f"--workers={fleet.workers}", *([f"--processes={fleet.processes}"] if fleet.processes > 1 else [])]
    instep = [Path(sys.executable).with_name("instep"), "run", *sizes, f"--min-workers={fleet.workers}"]
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    launcher = (
        [*torchrun, f"--nproc-per-node={fleet.ranks}"]
        if side == "ddp"
        else [*instep, "--dir=job", "--", sys.executable]
    )
    with tempfile.TemporaryDirectory() as folder:
        command = [*launcher, Path(__file__).resolve(), name, *sizes, f"--side={side}"]
        command += ["--sharded"] * fleet.is_sharded + [f"--steps={fleet.steps}"] * bool(fleet.steps)
        environment = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
        done = subprocess.run(list(map(str, command)), cwd=folder, env=environment, capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"{side} failed on {name}:\n{done.stdout}{done.stderr}")
        return json.loads(Path(folder, "result.json").read_text())


def compare(name: str, fleet: Fleet, turns: int) -> None:
    times: dict[str, list[float]] = {"ddp": [], "instep": []}
    for turn in range(turns):
        results = {side: run(side, name, fleet) for side in list(times)[:: -1 if turn % 2 else 1]}
        theirs, ours = (torch.tensor(results[side]["moved"]) for side in times)
        if not (apart := (ours - theirs).norm() / theirs.norm()) < 1e-2:
            sys.exit(f"the two did not train the same {name}: they differ by {apart:.1e} of the distance trained")
        for side, each in times.items():
            each.append(results[side]["ms"])
    ratios = " ".join(f"{ours / theirs:.3f}" for theirs, ours in zip(*times.values(), strict=True))
    medians = " ".join(f"{side} {statistics.median(each):.1f}" for side, each in times.items())
    groups = f" of {fleet.processes} processes" * (fleet.processes > 1) + ", sharded" * fleet.is_sharded
    print(f"{name}, {fleet.workers} workers{groups}: {medians}; ratios {ratios}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("models", nargs="*", metavar="MODEL", default=list(MODELS), help=", ".join(MODELS))
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--sharded", action="store_true")
    parser.add_argument("--steps", type=int)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--side", choices=["ddp", "instep"], help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    given = Fleet(arguments.workers, arguments.processes, arguments.sharded, arguments.steps)
    for each in arguments.models:
        if arguments.side:
            work(arguments.side, each, given, Path.cwd())
        else:
            compare(each, given, arguments.turns)
