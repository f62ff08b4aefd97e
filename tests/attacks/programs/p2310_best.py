"""Trains STEPS steps under the Trainer, which evaluates and saves every four and at the end. Step 6 scores best."""

import torch
import transformers
from notes import LAB, note, setting

import instep.transformers

IS_STOCK = setting("STOCK") == "1"
FOLDER = LAB / ("stock out" if IS_STOCK else "out")
is_resumed = FOLDER.exists()


def score(_):
    return {"score": -abs(trainer.state.global_step - 5.5)}


torch.manual_seed(0)
sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=40, **sizes))
rows = [{"input_ids": [n, n + 1], "labels": [n, n + 1]} for n in range(32)]
args = transformers.TrainingArguments(
    str(FOLDER),
    max_steps=int(setting("STEPS")),
    lr_scheduler_type="constant",
    eval_strategy="steps",
    eval_steps=4,
    save_steps=4,
    save_total_limit=1,
    load_best_model_at_end=True,
    metric_for_best_model="score",
    use_cpu=True,
    disable_tqdm=True,
)
kind = transformers.Trainer if IS_STOCK else instep.transformers.Trainer
trainer = kind(model, args, train_dataset=rows, eval_dataset=rows, compute_metrics=score)
trainer.train(resume_from_checkpoint=is_resumed)
note("ends", step=trainer.state.global_step, files=sorted(path.name for path in FOLDER.glob("checkpoint-*")))
