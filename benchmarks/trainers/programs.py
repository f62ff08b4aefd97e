"""One Llama, trained by each framework under DDP or on instep. `step_time.py` starts these."""

import json
import os
import statistics
import sys
import time
from itertools import pairwise

import torch
import transformers
from torch.utils.data import DataLoader

SIZES = {
    # The width, the layers, the tokens in a sample, the samples in a batch, and the steps.
    "small": (128, 2, 64, 8, 150),
    "large": (512, 6, 128, 8, 25),
}
WARM_UP = 8

framework, runtime, size, result = sys.argv[1:]
width, layers, context, batch, steps = SIZES[size]
workers = int(os.environ["LOCAL_WORLD_SIZE"])
torch.manual_seed(0)
rows = torch.randint(256, (workers * batch * steps, context))
shape = {"hidden_size": width, "intermediate_size": 3 * width, "num_hidden_layers": layers, "num_attention_heads": 4}
model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=256, use_cache=False, **shape))
times: list[float] = []


def with_transformers() -> None:
    import instep.transformers

    class Clock(transformers.TrainerCallback):
        def on_step_begin(self, *_: object, **__: object) -> None:
            times.append(time.perf_counter())

    settings = {"save_strategy": "no", "use_cpu": True, "disable_tqdm": True, "ddp_find_unused_parameters": False}
    arguments = transformers.TrainingArguments(max_steps=steps, per_device_train_batch_size=batch, **settings)
    options = {"train_dataset": [{"input_ids": row, "labels": row} for row in rows], "callbacks": [Clock]}
    if runtime == "instep":
        instep.transformers.Trainer(model, arguments, global_batch=workers * batch, **options).train()
    else:
        transformers.Trainer(model, arguments, **options).train()


def with_lightning() -> None:
    import lightning

    from instep.lightning import InstepStrategy

    class Module(lightning.LightningModule):
        def training_step(self, tokens: torch.Tensor) -> torch.Tensor:
            times.append(time.perf_counter())
            self.log("loss", loss := self.model(tokens, labels=tokens).loss)
            return loss

        def configure_optimizers(self) -> torch.optim.Optimizer:
            return torch.optim.AdamW(self.parameters(), fused=True)

    module = Module()
    module.model = model
    ddp = {"strategy": "ddp", "devices": workers}
    options = {"strategy": InstepStrategy(workers * batch)} if runtime == "instep" else ddp
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(accelerator="cpu", max_steps=steps, gradient_clip_val=1.0, **quiet, **options)
    trainer.fit(module, DataLoader(rows, batch))


def with_accelerate() -> None:
    from accelerate import Accelerator

    import instep.torch

    accelerator = Accelerator(cpu=True)
    prepared, optimizer = accelerator.prepare(model, torch.optim.AdamW(model.parameters(), fused=True))
    if runtime == "instep":
        with instep.torch.join(prepared, optimizer, batch=batch, clip_grad_norm=1.0) as job:
            for step in job.steps(steps):
                times.append(time.perf_counter())
                accelerator.backward(prepared(rows[step.samples], labels=rows[step.samples]).loss)
                step.advance()
        return
    for tokens in accelerator.prepare(DataLoader(rows, batch)):
        times.append(time.perf_counter())
        accelerator.backward(prepared(tokens, labels=tokens).loss)
        accelerator.clip_grad_norm_(prepared.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()


{"transformers": with_transformers, "lightning": with_lightning, "accelerate": with_accelerate}[framework]()
assert len(times) == steps, "a worker has missed or repeated steps"
if os.environ["LOCAL_RANK"] == "0":
    with open(result, "w") as file:
        json.dump(1000 * statistics.mean(end - start for start, end in pairwise(times[WARM_UP:])), file)
if torch.distributed.is_initialized():
    torch.distributed.destroy_process_group()
