"""Trains a small BERT under the Trainer, or the stock one with STOCK, with the habit that HABIT names."""

import os
from pathlib import Path

import torch
import transformers
from notes import LAB, NAME, note, setting

import instep.transformers

HABIT = setting("HABIT")
SIZES = {"vocab_size": 32, "hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
Base = (transformers if setting("STOCK") else instep.transformers).Trainer
modes = set()


class WithoutDropout(Base):
    def compute_loss(self, model, inputs, **options):
        model.train(HABIT != "eval in compute_loss")
        return super().compute_loss(model, inputs, **options)


class OwnStep(Base):
    def training_step(self, model, inputs, num_items_in_batch=None):
        loss = self.compute_loss(model, inputs) / self.args.gradient_accumulation_steps
        self.accelerator.backward(loss)
        return loss.detach()


class LinkToLatest(transformers.TrainerCallback):
    def on_save(self, args, state, control, **_):
        if state.is_world_process_zero:
            link = Path(args.output_dir, "latest")
            link.unlink(missing_ok=True)
            os.symlink(f"checkpoint-{state.global_step}", link)


torch.manual_seed(0)
dropout = float(setting("DROPOUT", 0.1))
model = transformers.BertForTokenClassification(
    transformers.BertConfig(**SIZES, hidden_dropout_prob=dropout, attention_probs_dropout_prob=dropout)
)
model.eval()  # As `from_pretrained` leaves it.
model.dropout.register_forward_pre_hook(lambda layer, _: modes.add(layer.training))
args = transformers.TrainingArguments(
    str(LAB / setting("FOLDER", f"{NAME}-out")),
    use_cpu=True,
    disable_tqdm=True,
    max_steps=8,
    save_steps=2,
    optim="sgd",
    train_sampling_strategy="sequential",
    learning_rate=0.1,
    per_device_train_batch_size=4,
    gradient_accumulation_steps=2,
)
rows = [{"input_ids": it, "labels": it % 2} for it in torch.randint(1, 32, (64, 6))]
kind = OwnStep if HABIT == "own step" else WithoutDropout if HABIT.endswith("in compute_loss") else Base
kind(model, args, train_dataset=rows, callbacks=[LinkToLatest()] if HABIT == "link" else []).train()
note("results", weights=torch.nn.utils.parameters_to_vector(model.parameters()).tolist(), modes=sorted(modes))
