"""Trains a small BERT under the Trainer, or the stock one with STOCK, and notes its logs, weights and best step.

TASK is "spans" or "tokens". Every UNLABELLED-th batch has no labels. PAD_TO pads all batches to that length, and BEST
is the metric by which the best checkpoint is chosen. With PREVIEW, a callback tries the model after each step.
"""

import os
import random
import signal

import torch
import transformers
from notes import LAB, NAME, flag, note, setting

import instep.transformers

SIZES = {"vocab_size": 32, "hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
BATCH, HAS_SPANS = 8, setting("TASK") == "spans"


def make_row(index):
    draws = random.Random(index)
    tokens = draws.choices(range(1, 32), k=draws.randrange(4, 40))
    row = {"input_ids": tokens, "attention_mask": [1] * len(tokens)}
    if HAS_SPANS:
        return row | {"start_positions": 1, "end_positions": 2}
    is_labelled = (index // BATCH + 1) % int(setting("UNLABELLED", 1000))
    return row | {"labels": [token % 2 if is_labelled else -100 for token in tokens]}


def collate(rows):
    """Pads to the longest row, as `DataCollatorWithPadding` does."""
    length = int(setting("PAD_TO", max(len(row["input_ids"]) for row in rows)))

    def padded(value, name):
        return value if isinstance(value, int) else value + [-100 * (name == "labels")] * (length - len(value))

    return {name: torch.tensor([padded(row[name], name) for row in rows]) for name in rows[0]}


def accuracy(output):
    return {"accuracy": (output.predictions.argmax(-1) == output.label_ids)[output.label_ids >= 0].mean()}


class Preview(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, model, **_):
        was_training = model.training if setting("PREVIEW") == "restores the mode" else True
        model.eval()
        with torch.no_grad():
            model(**collate([make_row(0)]))
        model.train(was_training)


class History(transformers.TrainerCallback):
    """Keeps the steps' logs. The VICTIM is killed in step KILL_AT."""

    def on_train_begin(self, args, state, control, **_):
        self.steps = []

    def on_log(self, args, state, control, **_):
        self.steps.append(state.global_step)

    def on_step_begin(self, args, state, control, **_):
        is_victim = state.is_world_process_zero == (setting("VICTIM") == "writer")
        if state.global_step + 1 == int(setting("KILL_AT")) and is_victim and not flag("killed"):
            (LAB / "flag.killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)

    def on_train_end(self, args, state, control, **_):
        note("histories", steps=sorted(set(self.steps)))


torch.manual_seed(0)
config = transformers.BertConfig(**SIZES, hidden_dropout_prob=0.0, attention_probs_dropout_prob=0.0)
model = (transformers.BertForQuestionAnswering if HAS_SPANS else transformers.BertForTokenClassification)(config)
model.eval()  # As `from_pretrained` leaves it.
choosing = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "load_best_model_at_end": True}
args = transformers.TrainingArguments(
    str(LAB / setting("FOLDER", f"{NAME}-out")),
    use_cpu=True,
    disable_tqdm=True,
    max_steps=int(setting("STEPS", 8)),
    logging_steps=1,
    optim="sgd",
    train_sampling_strategy="sequential",
    learning_rate=float(setting("RATE", 0.1)),
    per_device_train_batch_size=BATCH,
    gradient_accumulation_steps=int(setting("BATCHES", 2)),
    metric_for_best_model=setting("BEST"),
    **choosing if setting("BEST") else {},
)
rows = list(map(make_row, range(160)))
trainer = (transformers if setting("STOCK") else instep.transformers).Trainer(
    model, args, collate, rows[:128], rows[128:], compute_metrics=accuracy
)
if setting("PREVIEW"):
    trainer.add_callback(Preview())
if setting("KILL_AT"):
    trainer.add_callback(History())
trainer.train()
note(
    "results",
    losses=[entry["loss"] for entry in trainer.state.log_history if "loss" in entry],
    weights=torch.nn.utils.parameters_to_vector(model.parameters()).tolist(),
    best=[trainer.state.best_global_step, trainer.state.best_metric],
)
