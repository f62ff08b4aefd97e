"""Trains on eight rows in each step, under a Trainer with the method that OVERRIDE names, and notes the first step's
log.

The batches have SIZE rows, and ACCUMULATION is as in the Trainer. With STOCK it is the Trainer of transformers.
"""

import functools

import torch
import transformers

import instep.transformers
from notes import LAB, note, setting

STOCK, OVERRIDE = setting("STOCK") == "1", setting("OVERRIDE")
Base = transformers.Trainer if STOCK else instep.transformers.Trainer


class OwnStep(Base):
    def training_step(self, model, inputs, num_items_in_batch=None):
        model.train()
        loss = model(**inputs).loss / self.args.gradient_accumulation_steps
        loss.backward() if OVERRIDE == "backward" else self.accelerator.backward(loss)
        return loss.detach()


class OwnLoss(Base):
    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        logits = model(inputs["input_ids"]).logits
        return torch.nn.functional.cross_entropy(logits[:, 0], inputs["labels"][:, 1])


class Penalty(Base):
    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        penalty = sum(each.square().sum() for each in model.parameters())
        return super().compute_loss(model, inputs, num_items_in_batch=num_items_in_batch) + 0.1 * penalty


class Notes(transformers.TrainerCallback):
    def on_log(self, args, state, control, logs, **_):
        if "grad_norm" in logs and state.is_world_process_zero:
            note("logs", step=state.global_step, norm=float(logs["grad_norm"]), loss=float(logs["loss"]))


torch.manual_seed(0)
sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=16, **sizes))
rows = [{"input_ids": [n, n + 1], "labels": [n, n + 1]} for n in range(8)]
args = transformers.TrainingArguments(
    str(LAB / "out"),
    use_cpu=True,
    max_steps=1,
    logging_steps=1,
    save_strategy="no",
    per_device_train_batch_size=int(setting("SIZE")),
    gradient_accumulation_steps=int(setting("ACCUMULATION", 1)),
)
kind = {"loss": OwnLoss, "penalty": Penalty, "none": Base}.get(OVERRIDE, OwnStep)
make = kind if STOCK else functools.partial(kind, global_batch=8)
make(model, args, train_dataset=rows, callbacks=[Notes()]).train()
