"""The jobs in `data/*/features`, and their programs. `data/make_released_features.py` runs these on the releases.

The saved hashes depend on every line here that touches a state, so none of those may change.
"""

import inspect
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

import instep
from harness import log
from instep.data import Shards, from_huggingface, from_tokens
from released_jobs import BATCH, COMMITTED, ENVIRONMENT, STORE, WORKERS, arrays, kill, train

LAST, KEEP_EVERY, ITEMS = 19, 5, 24
"""Each archive has what its release exported before and after it resumed the job to step `LAST`."""


def row(item: int) -> list[float]:
    return [item * (column + 3) % 17 / 17 for column in range(4)]


def make_model() -> Any:
    import torch

    torch.manual_seed(0)
    return torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.ReLU(), torch.nn.Linear(4, 1))


def loss(model: Any, inputs: Any) -> Any:
    return (model(inputs) - inputs.sum(1, keepdim=True)).square().mean()


def with_positions(item_at: Callable[[int], int], until: int, hang: bool, **options: Any) -> None:
    """It uses no sampler. The state depends on every item and on its position."""
    state = {"w": np.zeros(1, np.int64)}

    def apply(update):
        state["w"][:] = (31 * state["w"] + update["w"]) % 1_000_003

    def compute(step):
        step.submit("w", np.array([sum((position + 1) * item_at(position) for position in step.samples)]), "sum")

    train(instep.join(state, apply, global_batch=BATCH, micro_batch=2, **options), compute, until, hang)


def hinted() -> dict[str, int]:
    """The argument that a refusal has named, such as `shards=10`."""
    name, _, value = os.environ.get("HINTED", "").partition("=")
    return {name: int(value)} if name else {}


def shards(until: int, hang: bool = False, integer: Callable = int) -> None:
    items = [range(9), range(100, 114), range(200, 207)]
    options = {"global_batch": BATCH, "micro_batch": 2, "window": 4} | hinted()
    data = Shards(list(map(len, items)), lambda shard, start: items[shard][start:], **options)
    with_positions(lambda position: data[integer(position)], until, hang)
    log("items", items=[data[integer(options.get("begins_at", 0) + position)] for position in range(len(data))])


def numpy_positions(until: int, hang: bool = False) -> None:
    shards(until, hang, np.int64)


def mixed(until: int, hang: bool = False) -> None:
    """An additive job whose mix changes its weights after the last snapshot, and again after the kill."""
    sets = [range(13), range(100, 109)]
    parts = [Shards([len(it)], lambda _, start, it=it: it[start:], global_batch=BATCH, micro_batch=2) for it in sets]
    data = instep.data.mix(parts, {0: [3, 1], 10 * BATCH: [1, 1], 16 * BATCH: [1, 2]})
    with_positions(data.__getitem__, until, hang, additive=True)


def narrow(until: int, hang: bool = False) -> None:
    """Its log has means of bfloat16 under `round_partial_sums`."""
    from ml_dtypes import bfloat16

    state = {"w": np.zeros(4, np.float32)}

    def apply(update):
        state["w"] -= update["grad/w"].astype(np.float32)

    def compute(step):
        step.submit("grad/w", np.array(row(sum(step.samples)), bfloat16), "sample_mean")

    train(instep.join(state, apply, global_batch=BATCH, round_partial_sums=True), compute, until, hang)


def packed(until: int, hang: bool = False) -> None:
    """2a8d7e20 has 10 of this stream's 15 items, and the job's length is reckoned from those before `join`."""
    from datasets import IterableDataset

    def rows(files):
        return ({"token": 3 * file + index} for file in files for index in range(3))

    def pack(batch):
        return {
            "token": [one + 100 * other for one, other in zip(batch["token"][::2], batch["token"][1::2], strict=False)]
        }

    stream = IterableDataset.from_generator(rows, gen_kwargs={"files": list(range(10))})
    data = from_huggingface(stream.map(pack, batched=True), **hinted())
    with_positions(lambda position: data[position]["token"], until, hang, samples=7 * len(data) + 4)


def skipped(until: int, hang: bool = False) -> None:
    """594fb2cb undid steps 3 and 10, kept the NaN that step 11 recorded, and missed the one in step 12's bias."""
    odd = {3: [np.nan] * 5, 10: [1, np.nan, np.nan, 1, 1], 11: [np.inf] * 5, 12: [1, 1, 1, 1, np.nan]}
    state = {"w": np.zeros(4), "best": np.zeros(4), "bias": np.zeros(1), "norms": np.zeros(LAST + 2)}
    state["scale"] = np.array([8.0])

    def apply(update):
        gradient = update["grad/flat"]
        if np.isinf(gradient).any():
            state["norms"][update.step] = np.nan
            state["scale"] /= 2
        else:
            state["w"] -= gradient[:4]
            state["bias"] -= gradient[4]

    def compute(step):
        step.submit("grad/flat", np.array(odd.get(step.number, np.ones(5)), float))

    train(instep.join(state, apply, global_batch=BATCH), compute, until, hang)


def turns(until: int, hang: bool = False) -> None:
    """Two samplers take turns, a scaler skips step 11, and the saved steps depend on a function being compiled."""
    import torch
    from torch.utils.data import DataLoader

    import instep.torch

    @torch.compile(backend="eager")
    def follow(average, weight, is_saved):
        average.lerp_(weight, 0.25 if is_saved and torch.compiler.is_compiling() else 0.5)

    model, average, scaler = make_model(), torch.zeros(4, 4), torch.amp.GradScaler("cpu", init_scale=64)
    options = {"scaler": scaler, "extra_state": {"average": average}, "global_batch": BATCH}
    options["on_apply"] = lambda update: follow(average, model[0].weight.detach(), update.step <= COMMITTED)
    with instep.torch.join(model, torch.optim.AdamW(model.parameters(), 0.01), **options) as job:
        loaders = [DataLoader(range(size), batch_sampler=instep.torch.Sampler(job, size)) for size in (ITEMS + 1, 11)]
        for turn, end in enumerate([4, 10, 16, LAST]):
            loader = loaders[turn % 2]
            for step, batch in loader.batch_sampler.steps(loader, min(end, until + hang)):
                value = loss(model, torch.tensor(list(map(row, batch.tolist()))))
                scaler.scale(value * (torch.inf if step.number == 11 else 1)).backward()
                step.advance()
                if hang:
                    end_at(job, until, hang)


def with_a_loader(
    make_loader: Callable, until: int, hang: bool, local_steps: int | None = None, freezes: bool = False
) -> None:
    import torch

    import instep.torch

    model = make_model()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    options = {"scheduler": torch.optim.lr_scheduler.StepLR(optimizer, 6, 0.7), "local_steps": local_steps}
    if local_steps:
        options["outer_optimizer"] = torch.optim.SGD(model.parameters(), 0.8, momentum=0.5, nesterov=True)
    if freezes:
        options["on_apply"] = lambda update: update.step == 2 and model[0].requires_grad_(False)
        # The releases lack this argument. By default it says what 2a8d7e20 assumed.
        if "frozen" in inspect.signature(instep.torch.join).parameters:
            answers = {"nothing": [], "the first layer": model[0].parameters(), "untold": None}
            options["frozen"] = answers[os.environ.get("FROZEN", "nothing")]
    with instep.torch.join(model, optimizer, global_batch=BATCH, **options) as job:
        loader = make_loader(job)
        for step, batch in loader.batch_sampler.steps(loader, (until + hang) * (local_steps or 1)):
            loss(model, torch.tensor(list(map(row, batch.flatten().tolist())))).backward()
            step.advance()
            if hang:
                end_at(job, until, hang)
    log("ended", is_frozen=not model[0].weight.requires_grad)


def end_at(job: Any, until: int, hang: bool) -> None:
    if job.applied == until < LAST:
        job.flush()
        if not hang:
            sys.exit(0)
        log("saved")
        time.sleep(3600)


def shuffled(job: Any) -> Any:
    from torch.utils.data import DataLoader

    return DataLoader(range(ITEMS + 1), batch_sampler=instep.torch.Sampler(job, ITEMS + 1, seed=3))


def sampler(until: int, hang: bool = False) -> None:
    with_a_loader(shuffled, until, hang)


def diloco(until: int, hang: bool = False) -> None:
    with_a_loader(shuffled, until, hang, local_steps=3)


def diloco_frozen(until: int, hang: bool = False) -> None:
    with_a_loader(shuffled, until, hang, local_steps=3, freezes=True)


def tokens(until: int, hang: bool = False) -> None:
    from torch.utils.data import DataLoader

    np.arange(70, dtype="uint16").tofile(path := Path(os.environ["HARNESS_DIR"], f"tokens-{os.getpid()}.bin"))
    data = from_tokens(path, 1, dtype="uint16", global_batch=BATCH, window=8)
    with_a_loader(lambda job: DataLoader(data, batch_sampler=data.sampler(job)), until, hang)


def trainer(until: int, hang: bool = False) -> None:
    import torch
    from transformers import TrainerCallback, TrainingArguments

    from instep.transformers import Trainer

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.layers = make_model()

        def forward(self, inputs):
            return {"loss": loss(self.layers, inputs)}

    class End(TrainerCallback):
        def on_step_end(self, *_, **__):
            end_at(runner.job, until, hang)

    out = str(Path(os.environ["HARNESS_DIR"], "out"))
    options = {"max_steps": LAST, "per_device_train_batch_size": 2, "learning_rate": 0.01, "logging_steps": 3}
    arguments = TrainingArguments(out, save_strategy="no", report_to=[], use_cpu=True, **options)
    rows = [{"inputs": torch.tensor(row(item))} for item in range(ITEMS)]
    runner = Trainer(Model(), arguments, train_dataset=rows, callbacks=[End()], global_batch=BATCH)
    runner.train()


def fit(until: int, hang: bool = False) -> None:
    import lightning
    import torch

    from instep.lightning import InstepStrategy

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers = make_model()

        def training_step(self, batch):
            self.log("loss", value := loss(self.layers, batch), on_epoch=True)
            return value

        def on_train_batch_end(self, *_):
            end_at(self.trainer.strategy.job, until, hang)

        def configure_optimizers(self):
            optimizer = torch.optim.AdamW(self.parameters(), 0.01)
            return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.7)]

    loader = torch.utils.data.DataLoader(torch.tensor(list(map(row, range(ITEMS)))), batch_size=2, shuffle=True)
    options = {"max_steps": LAST, "accelerator": "cpu", "default_root_dir": "out", "logger": False}
    os.chdir(os.environ["HARNESS_DIR"])
    lightning.Trainer(strategy=InstepStrategy(global_batch=BATCH), enable_checkpointing=False, **options).fit(
        Model(), loader
    )


class Job(NamedTuple):
    program: Callable = arrays
    has_store: bool = False
    """Such a job is a fleet."""
    save: str | None = None
    uses_torch: bool = False
    save_every: int | None = None
    is_fleet: bool = False


JOBS = {
    "kept": Job(),
    "kept-finished": Job(has_store=True),
    "kept-overtaken": Job(has_store=True),
    "kept-unsaved": Job(has_store=True),
    "kept-missed": Job(has_store=True),
    "by-snapshot": Job(has_store=True, save="snapshots"),
    "fork": Job(),
    "fork-not-begun": Job(),
    "sampler": Job(sampler, uses_torch=True),
    "diloco": Job(diloco, uses_torch=True),
    "diloco-frozen": Job(diloco_frozen, uses_torch=True),
    "shards": Job(shards),
    "numpy-positions": Job(numpy_positions),
    "packed": Job(packed),
    "tokens": Job(tokens, uses_torch=True),
    "trainer": Job(trainer, uses_torch=True),
    "lightning": Job(fit, uses_torch=True),
}
_ALSO_OF_594FB2CB = "kept kept-finished by-snapshot fork fork-not-begun diloco-frozen numpy-positions packed tokens"
JOBS_OF_594FB2CB = {name: JOBS[name] for name in [*_ALSO_OF_594FB2CB.split(), "trainer", "lightning"]} | {
    "kept-fewer": Job(has_store=True),
    "moved": Job(has_store=True),
    "stopped": Job(has_store=True),
    "skipped": Job(skipped),
    "turns": Job(turns, uses_torch=True),
}
_ALSO_OF_0_3 = "kept-finished", "by-snapshot", "fork", "moved", "shards"
JOBS_OF_0_3 = {name: (JOBS | JOBS_OF_594FB2CB)[name] for name in _ALSO_OF_0_3} | {
    "mixed": Job(mixed),
    "narrow": Job(narrow, has_store=True),
}
# 9aeb2be8 saved these.
JOBS_OF_0_3 |= {"kept": Job(), "kept-fewer": Job(has_store=True), "save-every": Job(has_store=True, save_every=60)}
STOPPED_BY_0_3 = {
    "stopped": Job(has_store=True),
    "stopped-without-a-store": Job(is_fleet=True),
    "stopped-under-save-every": Job(has_store=True, save_every=60),
}
ALL_JOBS = STOPPED_BY_0_3 | JOBS | JOBS_OF_594FB2CB | JOBS_OF_0_3


def start(cluster: Any, job: Job, until: int, hang: bool = False, hosts: int = WORKERS, **flags: Any) -> None:
    """Starts the whole job in the cluster's first directories, after killing any earlier run of it."""
    kill(cluster)
    cluster.coordinators.clear()
    cluster.hosts.clear()
    cluster.env |= ENVIRONMENT
    args, flags = {"until": until, "hang": hang}, {"min_workers": hosts, "patience": 60, "save": job.save} | flags
    if job.save_every:
        flags["save_every"] = job.save_every
    if job.has_store or job.is_fleet:
        store = STORE if job.has_store else None
        cluster.coordinator(init=not (cluster.dir / "coordinator-0").exists(), **{"store": store} | flags)
        for _ in range(hosts):
            cluster.host(job.program, args=args)
    else:
        cluster.host(job.program, WORKERS, args, **flags)


def export(cluster: Any, job: Job, folder: Path) -> None:
    """Writes the newest snapshot into the folder, and each kept step that the job has."""
    source = ["--store", STORE] if job.has_store else ["--dir", cluster.dir / "host-0"]
    folder.mkdir(parents=True)
    result = cluster.command("export", *source, "--allow-older", "--out", folder / "newest.safetensors")
    assert result.returncode == 0, result.stderr
    for step in range(KEEP_EVERY, LAST, KEEP_EVERY):
        cluster.command("export", *source, "--step", step, "--out", folder / f"{step}.safetensors")
