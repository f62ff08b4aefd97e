"""A PyTorch loop on instep, also with Accelerate, DiLoCo or groups.

Each batch gets a random tag, which is submitted at its positions. So each update says which batches it has counted.
"""

import contextlib
import functools
import os
import time
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils.data import DataLoader

import instep.torch
from harness import local_rank, log

from .case import STEPS_IN_EPOCH, Case
from .compiling import compile_step
from .cues import Launch
from .data import HELD_OUT, loader_options, numbers_of, sharded
from .grouping import in_a_group, set_sync
from .recipe import CLIP, Recipe
from .stages import Stage, first_position, sizes_of, stages_of

_POSITIONS = 1024


def train(launch: Launch) -> None:
    with in_a_group(launch.case) if launch.case.has("group_size") else contextlib.nullcontext():
        _train(launch)


def _train(launch: Launch) -> None:
    case, recipe = launch.case, Recipe(launch.case, launch.rate_factor, is_sharded=launch.case.has("sharded"))
    # The manual says to take the loading out if it would overwrite new settings.
    if case.has("start") and launch.rate_factor == 1:
        recipe.load_checkpoint()
    if case["model"] == "compiled":
        recipe.model.second = torch.compile(recipe.model.second, backend="eager", dynamic=True)
    if case.has("sync") and not case.has("sharded"):
        recipe.wrapped = torch.nn.parallel.DistributedDataParallel(recipe.model)
    scaler = torch.amp.GradScaler("cpu", growth_interval=5) if case.has("scaler") else None
    model, optimizers, schedulers = recipe.wrapped, recipe.optimizers, recipe.schedulers
    backward: Any = torch.Tensor.backward
    if case.has("accelerate"):
        from accelerate import Accelerator

        accelerator = Accelerator(cpu=True)
        model, *prepared = accelerator.prepare(model, *optimizers, *schedulers)
        optimizers, schedulers = prepared[: len(optimizers)], prepared[len(optimizers) :]
        backward = accelerator.backward
    sizes = sizes_of(case, are_new=launch.has_new_sizes)
    options: dict[str, Any] = _options(launch, recipe) | sizes
    if case.has("compiled_step"):
        _compile_steps(recipe, options.get("outer_optimizer"))
    launch.wait_for_the_others()
    with instep.torch.join(model, optimizers, scheduler=schedulers or None, scaler=scaler, **options) as job:
        for stage in stages_of(case):
            for step, items in _batches(case, job, stage, sizes):
                jobs_step = -(-step.number // case.local_steps)
                recipe.begin_step(step.number)
                for loss in _losses(recipe, step, jobs_step, items, sizes.get("micro_batch", _POSITIONS)):
                    backward(scaler.scale(loss) if scaler else loss)
                if case["additive"] == "uneven":
                    _take_time(step)
                launch.reach(jobs_step, is_after=False)
                if getattr(step, case["ending"])() and step.number % (STEPS_IN_EPOCH * case.local_steps) == 0:
                    launch.reach(jobs_step, is_after=True)
                    _evaluate(recipe, job, stage)
            if job.outcome != "finished":
                return
            if case["evaluation"] != "aside":
                _evaluate(recipe, job, stage)
    log("finished", step=job.applied, weights=recipe.weights())


def _take_time(step: Any) -> None:
    slowness = 1 + 2 * ((local_rank() + step.number // 9) % 2)
    time.sleep(0.02 * slowness * len(step.samples))


def _compile_steps(recipe: Recipe, outer: Any) -> None:
    """An inner optimizer does run compiled. Two kinds give other numbers then, also without instep."""
    for optimizer in [outer] if outer else recipe.optimizers:
        compile_step(optimizer)
    if outer and recipe.case["optimizer"] not in ("adamw", "portable", "handwritten"):
        for optimizer in recipe.optimizers:
            compile_step(optimizer, may_run=True)


def _options(launch: Launch, recipe: Recipe) -> dict[str, Any]:
    def on_apply(update: Any) -> None:
        recipe.after_step(update.step)
        tags = [[position, tag] for position, tag in enumerate(update["tags"].tolist()) if tag]
        log("applied", step=update.step, epoch=update.epoch, tags=tags, loss=float(update["loss"]))

    case = launch.case
    options: dict[str, Any] = {"on_apply": on_apply, "start_step": case.start_step}
    if case.has("start") and case["sizes"] == "batch":
        options["start_cursor"] = first_position(case)
    if case.has("clip"):
        options["clip_grad_norm"] = CLIP
    if recipe.average:
        options["extra_state"] = {"average": recipe.average} | (
            {} if case["extra"] == "average" else {"views": recipe.views}
        )
    if case["optimizer"] == "two":
        options["shared_losses"] = False
    if case.has("local"):
        options["local"] = [*recipe.optimizers, *recipe.schedulers]
    if case.front != "diloco":
        return options | {"overlap": case.has("overlap"), "additive": case.has("additive")}
    return options | {"local_steps": case.local_steps, "outer_optimizer": recipe.outer_optimizer(launch.rate_factor)}


def _batches(case: Case, job: Any, stage: Stage, sizes: dict[str, int]) -> Iterator[tuple[Any, list[int]]]:
    size = len(stage.items)
    until = stage.last_step * case.local_steps - 2 * (case["until"] == "rounded")
    if case["data"] == "positions":
        return ((step, [stage.items[position % size] for position in step.samples]) for step in job.steps(until))
    is_second = stage.number and case["loops"] == "second_sampler"
    place: dict[str, Any] = {"begins_at": "next" if is_second else 0} if case.has("start") else {}
    if case["data"] in ("sampler", "unshuffled"):
        data: Any = list(stage.items)
        sampler = instep.torch.Sampler(job, size, seed=case.seed, shuffle=case["data"] == "sampler", **place)
    else:
        data = sharded(case, stage.items, **({} if case["sizes"] == "batch" else sizes))
        sampler = data.sampler(job, **place)
    loader = DataLoader(data, batch_sampler=sampler, collate_fn=numbers_of, **loader_options(case))
    return ((step, batch or []) for step, batch in sampler.steps(loader, until))


def _losses(recipe: Recipe, step: Any, jobs_step: int, items: list[int], size: int) -> Iterator[torch.Tensor]:
    """Yields each micro-batch's share of the loss, and records the batch."""
    case, total = recipe.case, 0.0
    weight = 0 if case["weight"] == "zero" and step.number % 5 == 0 else recipe.weight(items)
    if case.has("weight"):
        step.weight = weight
    for start in range(0, len(items), size):
        part = items[start : start + size]
        if case.has("sync"):
            set_sync(recipe.wrapped, is_on=start + size >= len(items))
        loss = recipe.loss(part) * recipe.weight(part) / recipe.weight(items)
        total += loss.item()
        yield loss
    tag, tags = 1 + int.from_bytes(os.urandom(6), "little"), torch.zeros(_POSITIONS, dtype=torch.int64)
    tags[step.samples] = tag
    log("batch", step=jobs_step, number=step.number, tag=tag, positions=step.samples, items=items, weight=weight)
    step.submit("tags", tags, "sum")
    step.submit("loss", torch.tensor(total, dtype=torch.float64), "sample_mean")


def _evaluate(recipe: Recipe, job: Any, stage: Stage) -> None:
    step = job.applied
    match recipe.case["evaluation"]:
        case "shared":
            sums = job.evaluate(functools.partial(recipe.evaluate, stage.number), len(HELD_OUT))
        case "own" | "aside" as kind:
            with job.evaluation() if kind == "own" else job.aside():
                sums = recipe.evaluate(stage.number)
        case _:
            return
    if recipe.case["evaluation"] == "aside" or job.flush():
        log("number", step=step, name=f"stage {stage.number} after step {step}", value=float(sums["error"]))
