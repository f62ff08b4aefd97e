"""A program on Lightning."""

import csv
from pathlib import Path
from typing import Any

import lightning
import torch
import torchmetrics
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from torch.utils.data import DataLoader, DistributedSampler

from harness import log

from .case import STEPS, Case
from .cues import Launch
from .data import HELD_OUT, loader_options
from .trainer_parts import EPOCHS, Batch, Classifier, Items, Memory, Script, as_lists, collate, lower_the_rate
from .trainer_results import Events, Outputs, compare


class _Module(lightning.LightningModule):
    def __init__(self, script: Script, data: Any) -> None:
        super().__init__()
        self.net = Classifier(script.case)
        self.margin = torchmetrics.MeanMetric() if script.case["logs"] == "torchmetrics" else None
        self._script, self._data = script, data
        self._sums: dict[int, torch.Tensor] = {}
        self.average: torch.Tensor
        if script.case.has("on_apply"):
            self.register_buffer("average", self.net.head.weight.detach().clone())

    def move_average(self, _update: object = None) -> None:
        """With instep, this is `on_apply`."""
        self.average.lerp_(self.net.head.weight.detach(), 1 / (1 + self.global_step + self.current_epoch))

    def configure_optimizers(self) -> Any:
        optimizer = self._script.optimizer(self.parameters())
        if not self._script.case.has("schedule"):
            return optimizer
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        return [optimizer], [{"scheduler": scheduler, "interval": self._script.case["schedule"]}]

    def on_train_epoch_start(self) -> None:
        self.net.begin_epoch(self.current_epoch, self._data)

    def training_step(self, batch: Batch) -> Any:
        Classifier.step = self.global_step + 1
        self._script.reach(Classifier.step, is_after=False, is_writer=self.trainer.is_global_zero)
        result = self.net(**batch)
        margins = result["logits"][:, 1].detach()
        if self.margin is not None:
            self.margin.update(margins)
            self.log("margin", self.margin, on_step=False, on_epoch=True)
        else:
            # A sum is the same however a batch is shared out.
            on_epoch = self._script.case["logs"] == "epoch"
            total = margins.sum()
            if not on_epoch and not self._script.launch:
                # On instep a step's value covers all of its batches. Stock Lightning would log only the last.
                total = self._sums[self.global_step] = total + self._sums.get(self.global_step, 0)
            self.log("margin", total, on_step=not on_epoch, on_epoch=on_epoch, reduce_fx="sum", sync_dist=True)
        return result["loss"]

    def on_before_optimizer_step(self, optimizer: Any) -> None:
        if self.global_step == self._script.new_rate_after:
            lower_the_rate(optimizer, [each.scheduler for each in self.trainer.lr_scheduler_configs])

    def validation_step(self, batch: Batch) -> None:
        self.log("val", self.net(**batch)["loss"], batch_size=len(batch["items"]))
        if self._script.case.has("on_apply"):
            self.log("val_average", self.average.norm(), batch_size=len(batch["items"]))

    def on_train_epoch_end(self) -> None:
        """The epoch's checkpoint is saved just after this."""
        self._script.reach(self.global_step, is_after=True, is_writer=self.trainer.is_global_zero)


class _Averaging(lightning.Callback):
    """Stock Lightning's place for what `on_apply` does."""

    _step = 0

    def on_train_batch_end(self, trainer: Any, module: Any, *_: Any, **__: Any) -> None:
        if trainer.global_step != self._step:
            self._step = trainer.global_step
            module.move_average()


class _Remembering(Memory, lightning.Callback):
    def __init__(self, keeps_numpy: bool) -> None:
        super().__init__()
        self._keeps_numpy = keeps_numpy

    def on_train_epoch_end(self, trainer: Any, module: Any) -> None:
        self.remember(trainer.global_step)

    def state_dict(self) -> dict[str, Any]:
        return {"window": list(self.window), "mean": self.mean if self._keeps_numpy else float(self.mean)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.window.clear()
        self.window.extend(state["window"])
        self.mean = state["mean"]


def _checkpoints(script: Script) -> list[Any]:
    kinds: dict[str, dict[str, Any]] = {
        "steps": {"filename": "{step}-{val:.2f}", "every_n_train_steps": 3, "save_top_k": -1},
        "epoch": {"save_top_k": -1},
        "newest": {"save_last": True},
        "best": {"filename": "best", "monitor": "val"},
    }
    options = kinds.get(script.case["checkpoints"])
    return [ModelCheckpoint(script.folder, **options)] if options else []


def _loader(script: Script, data: Any, sampler: Any) -> DataLoader[Any]:
    case = script.case
    if sampler is None and not script.launch:
        # DDP would put this in the place of `shuffle=True`.
        sampler = DistributedSampler(data, 1, 0, seed=case.seed)
    size = 4 if case["sizes"] == "accumulated" or (case["sizes"] == "ranks" and script.launch) else 8
    return DataLoader(data, size, shuffle=sampler is None, sampler=sampler, collate_fn=collate, **loader_options(case))


def _run(script: Script) -> None:
    case, (data, sampler) = script.case, script.data()
    lightning.seed_everything(case.seed, workers=True)
    options: dict[str, Any] = {"max_steps": STEPS} if case["length"] == "steps" else {"max_epochs": EPOCHS}
    module = _Module(script, data)
    if script.launch:
        from instep.lightning import InstepStrategy

        on_apply = module.move_average if case.has("on_apply") else None
        options["strategy"] = InstepStrategy(global_batch=8 if case["sizes"] == "ranks" else None, on_apply=on_apply)
    accumulation = 1 + (case["sizes"] == "accumulated")
    memory, callbacks = _Remembering(case["callback"] == "numpy"), _checkpoints(script)
    if case["callback"] == "early_stopping":
        # No gain is large enough, so it stops at the fourth validation of an epoch, or the seventh of half an epoch.
        callbacks.append(EarlyStopping("val", 10.0, patience=6 if case["evaluation"] == "steps" else 3))
    elif case.has("callback"):
        callbacks.append(memory)
    if case.has("on_apply") and not script.launch:
        callbacks.append(_Averaging())
    trainer = lightning.Trainer(
        accelerator="cpu",
        precision="64-true",
        accumulate_grad_batches=accumulation,
        gradient_clip_val=0.2 if case.has("clip") else None,
        val_check_interval=2 * accumulation if case["evaluation"] == "steps" else None,
        limit_val_batches=None if case.has("evaluation") else 0,
        logger=CSVLogger(script.folder),
        log_every_n_steps=1,
        callbacks=callbacks,
        enable_checkpointing=case.has("checkpoints"),
        enable_progress_bar=False,
        enable_model_summary=False,
        **options,
    )
    if script.launch:
        script.launch.wait_for_the_others()
    trainer.fit(module, _loader(script, data, sampler), DataLoader(Items(case, HELD_OUT), 4, collate_fn=collate))
    trainer.save_checkpoint(f"{script.folder}/final.ckpt")
    weights = as_lists(module.state_dict())
    log("finished", step=trainer.global_step, weights=weights, memory=[list(memory.window), memory.mean])


def _outputs(folder: str) -> Outputs:
    outputs = Outputs({}, {})
    for path in Path(folder).rglob("*.ckpt"):
        saved = torch.load(path, weights_only=False)
        content = {"step": saved["global_step"], "epoch": saved["epoch"], "weights": as_lists(saved["state_dict"])}
        outputs.files[str(path.relative_to(folder))] = content
    for path in sorted(Path(folder).rglob("metrics.csv"))[:1]:
        for row in csv.DictReader(path.read_text().splitlines()):
            numbers = {name: float(value) for name, value in row.items() if value}
            outputs.logs.setdefault(int(row["step"]) + 1, {}).update(numbers)
    return outputs


def train(launch: Launch) -> None:
    _run(Script(launch.case, launch))


def judge(case: Case, record: dict[str, Events], second_run_after: int | None) -> None:
    stock = Script(case, new_rate_after=second_run_after if case["event"] == "settings" else None)
    _run(stock)
    found = _outputs(Launch(case, is_second_run=True).folder)
    log("verdict", differences=compare(case, record, found, _outputs(stock.folder)))
