"""Trains a small BERT for eight steps under the Trainer, with the callback that HABIT names.

The VICTIM is killed in step 5. With OWN_STEP, a subclass wraps the stock `training_step`.
"""

import math
import os
import signal
import time
from pathlib import Path

import torch
import transformers
from notes import LAB, NAME, flag, note, setting

import instep.transformers

SIZES = {"vocab_size": 32, "hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}


class Wrapping(instep.transformers.Trainer):
    def training_step(self, *args, **options):
        with torch.profiler.record_function("step"):
            return super().training_step(*args, **options)


class Preview(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, model, **_):
        was_training = model.training
        model.eval()
        with torch.no_grad():
            model(rows[0]["input_ids"][None])
        model.train(was_training)


class Kill(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        is_victim = state.is_world_process_zero == (setting("VICTIM") == "writer")
        if state.global_step == 4 and is_victim and not flag("killed"):
            (LAB / "flag.killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)


class Probe(transformers.TrainerCallback):
    """Fits a linear probe to the embeddings."""

    def on_train_begin(self, args, state, control, **_):
        self.probe = torch.nn.Linear(8, 1)
        self.optimizer = torch.optim.SGD(self.probe.parameters(), 0.1)

    def on_step_end(self, args, state, control, model, **_):
        before = self.probe.bias.item()
        self.optimizer.zero_grad()
        (self.probe(model.get_input_embeddings().weight.detach()) - 5).square().mean().backward()
        self.optimizer.step()
        note("probes", step=state.global_step, has_moved=self.probe.bias.item() != before)


class Report:
    def __init__(self, lines):
        self.lines = lines

    def write(self):
        note("reports", steps=self.lines)


class Reporter(transformers.TrainerCallback):
    def on_train_begin(self, args, state, control, **_):
        self.lines = []
        self.report = Report(self.lines) if state.is_world_process_zero else None

    def on_step_end(self, args, state, control, **_):
        self.lines.append(state.global_step)
        if self.report:
            self.report.write()


class Timer(transformers.TrainerCallback):
    def on_train_begin(self, args, state, control, **_):
        self.due = time.monotonic() if state.is_world_process_zero else math.inf

    def on_step_end(self, args, state, control, **_):
        if time.monotonic() >= self.due:
            note("reports", steps=[state.global_step])


class Unfreeze(transformers.TrainerCallback):
    """Trains only the head for two steps."""

    def on_train_begin(self, args, state, control, model, **_):
        model.bert.requires_grad_(False)
        self.is_frozen = True

    def on_step_begin(self, args, state, control, model, **_):
        if self.is_frozen and state.global_step >= 2:
            model.bert.requires_grad_(True)
            self.is_frozen = False


class LinkToState(transformers.TrainerCallback):
    def on_save(self, args, state, control, **_):
        if state.is_world_process_zero:
            link = Path(args.output_dir, "latest.json")
            if link.is_symlink():
                link.unlink()
            link.symlink_to(f"checkpoint-{state.global_step}/trainer_state.json")


torch.manual_seed(0)
model = transformers.BertForTokenClassification(transformers.BertConfig(**SIZES))
model.eval()  # As `from_pretrained` leaves it.
args = transformers.TrainingArguments(
    str(LAB / setting("FOLDER", f"{NAME}-out")),
    use_cpu=True,
    disable_tqdm=True,
    max_steps=8,
    save_steps=2,
    optim="sgd",
    learning_rate=0.1,
    per_device_train_batch_size=4,
    gradient_accumulation_steps=2,
)
rows = [{"input_ids": it, "labels": it % 2} for it in torch.randint(1, 32, (64, 6))]
kinds = {"preview": [Preview], "probe": [Probe], "report": [Reporter], "timer": [Timer], "link": [LinkToState]}
kinds["unfreeze"] = [Unfreeze]
callbacks = [kind() for kind in kinds[setting("HABIT")] + [Kill] * bool(setting("VICTIM"))]
kind = Wrapping if setting("OWN_STEP") else instep.transformers.Trainer
kind(model, args, train_dataset=rows, callbacks=callbacks, local=setting("LOCAL", "").split()).train()
note("results", weights=torch.nn.utils.parameters_to_vector(model.parameters()).tolist())
