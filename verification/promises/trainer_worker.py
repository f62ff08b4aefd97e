"""Programs on Hugging Face's Trainer, on Lightning and on DiLoCo, and the same training without instep.

Each takes `STEPS` steps, and slowly until it has the order `hurry`. All compute in float64.
"""

import copy
import json
import os
import random
import sys
import time
from pathlib import Path

import torch
from torch.utils.data import DataLoader, DistributedSampler

from torch_worker import POSITIONS, loss, weights

STEPS, LOCAL_STEPS = 400, 3
DATA = torch.randn(83, 6, generator=torch.Generator().manual_seed(0), dtype=torch.float64)


def note(kind, **facts):
    with Path(os.environ["FOLDER"], "events", f"{os.environ['NAME']}.{os.getpid()}").open("a") as record:
        record.write(json.dumps({"kind": kind, "at": time.monotonic(), **facts}) + "\n")


def take_time(step):
    note("trained", step=step)
    if "hurry" not in json.loads(Path(os.environ["FOLDER"], "orders.json").read_text()):
        time.sleep(0.5)


def network():
    torch.manual_seed(0)
    return torch.nn.Sequential(torch.nn.Linear(6, 8), torch.nn.Tanh(), torch.nn.Linear(8, 1)).double()


def error(net, rows):
    return (net(rows) - rows.sum(1, keepdim=True).sin()).square().mean()


def with_transformers(folder, is_plain):
    """Returns the weights, and then the logged losses."""
    import transformers

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.net = network()

        def forward(self, rows, return_loss=True):
            return {"loss": error(self.net, rows)}

    class Pace(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            take_time(state.global_step + 1)

    settings = dict(max_steps=STEPS, per_device_train_batch_size=2, gradient_accumulation_steps=5, use_cpu=True)
    settings |= dict(learning_rate=0.003, warmup_steps=5, logging_steps=7, eval_strategy="steps", eval_steps=5)
    settings |= dict(save_steps=10, save_total_limit=2, report_to=[], disable_tqdm=True, per_device_eval_batch_size=2)
    rows, model = [{"rows": row} for row in DATA], Model()
    options = dict(args=transformers.TrainingArguments(str(folder), **settings), callbacks=[] if is_plain else [Pace])
    if is_plain:
        from transformers import Trainer
    else:
        from instep.transformers import Trainer
    trainer = Trainer(model=model, train_dataset=rows[:70], eval_dataset=rows[70:], **options)
    trainer.train()
    losses = [entry[name] for entry in trainer.state.log_history for name in ("loss", "eval_loss") if name in entry]
    return weights(model), losses


def with_lightning(folder, is_plain):
    import lightning
    from lightning.pytorch.callbacks import ModelCheckpoint

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = network()

        def training_step(self, rows):
            is_plain or take_time(self.global_step + 1)
            return error(self.net, rows)

        def validation_step(self, rows):
            self.log("val_loss", error(self.net, rows))

        def configure_optimizers(self):
            optimizer = torch.optim.AdamW(self.parameters(), 0.003)
            return [optimizer], [torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.98)]

    if is_plain:
        options, order = {}, {"sampler": DistributedSampler(DATA[:70], 1, 0)}
    else:
        from instep.lightning import InstepStrategy

        options, order = {"strategy": InstepStrategy()}, {"shuffle": True}
    module, best = Module(), ModelCheckpoint(folder, monitor="val_loss")
    options |= dict(max_steps=STEPS, accumulate_grad_batches=3, gradient_clip_val=0.5, enable_progress_bar=False)
    trainer = lightning.Trainer(default_root_dir=folder, callbacks=[best], precision="64-true", **options)
    trainer.fit(module, DataLoader(DATA[:70], 2, **order), DataLoader(DATA[70:], 4))
    saved = torch.load(best.best_model_path)["state_dict"].values()
    return weights(module), [float(best.best_model_score), *torch.cat([it.flatten() for it in saved]).tolist()]


def outer_optimizer(parameters):
    return torch.optim.SGD(parameters, 0.7, momentum=0.5, nesterov=True)


def with_diloco(*_):
    """Each local step sends its id in the place of each of its samples, so an update says which of them have counted."""
    import instep.torch

    def on_apply(update):
        places = update["ids"].nonzero()[0]
        note("outer", step=update.step, epoch=update.epoch, samples=places.tolist(), ids=update["ids"][places].tolist())

    model = network()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    options = dict(local_steps=LOCAL_STEPS, outer_optimizer=outer_optimizer, on_apply=on_apply, global_batch=7)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.995)
    with instep.torch.join(model, optimizer, scheduler=scheduler, **options) as job:
        for step in job.steps(until=STEPS // LOCAL_STEPS * LOCAL_STEPS):
            take_time(step.number)
            ids = torch.zeros(POSITIONS // 8, dtype=torch.int64)
            ids[step.samples] = own = random.SystemRandom().getrandbits(48) + 1
            note("local", id=own, number=step.number, samples=step.samples)
            step.submit("ids", ids, "sum")
            if step.samples:
                loss(model, step.samples).backward()
            step.advance()
    if job.outcome != "finished":
        sys.exit()
    return weights(model), []


def plain_diloco(outer_steps, local_steps):
    """Takes the record's events of those kinds, in the order of their times."""
    model, counted = network(), {event["step"]: event for event in sorted(outer_steps, key=lambda it: it["epoch"])}
    outer = outer_optimizer(model.parameters())
    for number in range(1, STEPS // LOCAL_STEPS + 1):
        taken = [event for event in local_steps if event["id"] in counted[number]["ids"]]
        for parameter in model.parameters():
            parameter.grad = torch.zeros_like(parameter)
        for worker in {event["by"] for event in taken}:
            own, share = copy.deepcopy(model), 0
            for event in (event for event in taken if event["by"] == worker):
                own.zero_grad()
                loss(own, event["samples"]).backward()
                torch.optim.SGD(own.parameters(), 0.01 * 0.995 ** (event["number"] - 1)).step()
                share += len(event["samples"]) / len(counted[number]["samples"])
            for parameter, moved in zip(model.parameters(), own.parameters(), strict=True):
                parameter.grad += share * (parameter - moved).detach()
        outer.step()
    return weights(model), sorted(sample for event in counted.values() for sample in event["samples"])


PROGRAMS = {"transformers": with_transformers, "lightning": with_lightning, "diloco": with_diloco}

if __name__ == "__main__":
    found, logged = PROGRAMS[sys.argv[1]](Path(os.environ["FOLDER"], "outputs"), False)
    note("trainer_done", weights=found, logged=logged)
