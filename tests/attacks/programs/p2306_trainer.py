"""WORKERS begin together, and train three epochs of four steps under the Trainer, with one HABIT."""

import os
import signal
import time

import torch
import transformers
from notes import LAB, note, setting

import instep.transformers

IS_STOCK, HABIT = setting("STOCK") == "1", setting("HABIT")


class Rows(torch.utils.data.Dataset):
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return 32

    def __getitem__(self, index):
        note("items", epoch=self.epoch)
        return dict.fromkeys(["input_ids", "labels"], (index, index + 1 + self.epoch))


class Trainer(transformers.Trainer if IS_STOCK else instep.transformers.Trainer):
    def _save(self, output_dir=None, state_dict=None):
        note("saves")
        time.sleep(1)
        if HABIT != "saves only the model":
            return super()._save(output_dir, state_dict)
        return self.model.save_pretrained(output_dir)

    def evaluate(self, *args, **options):
        if HABIT != "reads predictions":
            return super().evaluate(*args, **options)
        output = self.evaluation_loop(self.get_eval_dataloader(), description="Evaluation")
        self.log(metrics := output.metrics | {"eval_answers": len(output.predictions)})
        self.control = self.callback_handler.on_evaluate(self.args, self.state, self.control, metrics)
        return metrics


class SecondEvaluation(transformers.TrainerCallback):
    def on_epoch_end(self, args, state, control, **_):
        if state.global_step == int(setting("DIES_AFTER", 0)) and not (LAB / "died").exists():
            trainer.job.flush()
            (LAB / "died").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        trainer.evaluate(Rows(), metric_key_prefix="second")


class Reporter(transformers.TrainerCallback):
    def on_step_begin(self, *_, **__):
        time.sleep(float(setting("PACE", 0)))

    def on_log(self, args, state, control, logs, **_):
        if state.is_world_process_zero:
            note("logs", step=state.global_step, names=list(logs))


torch.manual_seed(0)
sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=40, **sizes))
args = transformers.TrainingArguments(
    str(LAB / ("stock out" if IS_STOCK else "out")),
    num_train_epochs=3,
    per_device_train_batch_size=2,
    gradient_accumulation_steps=4,
    eval_strategy="epoch" if HABIT in ("reads predictions", "evaluates") else "no",
    save_strategy="no",
    train_sampling_strategy=setting("SAMPLING", "random"),
    use_cpu=True,
    disable_tqdm=True,
)
callbacks = [Reporter(), SecondEvaluation()] if HABIT == "evaluates in a callback" else [Reporter()]
trainer = Trainer(model, args, train_dataset=Rows(), eval_dataset=Rows(), callbacks=callbacks)
if not IS_STOCK:
    note("starts")
    while len(list(LAB.glob("starts.*"))) < int(setting("WORKERS", 1)):
        time.sleep(0.05)
trainer.train()
began = time.monotonic()
trainer.save_model()
note("ends", seconds=time.monotonic() - began)
