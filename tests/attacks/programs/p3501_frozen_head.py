"""Trains a small Llama for three steps of eight samples, in batches of SIZE. FROZEN=1 freezes its output layer."""

import torch
import transformers
from notes import LAB, note, setting

from instep.transformers import Trainer

torch.manual_seed(0)
sizes = {"vocab_size": 320, "hidden_size": 16, "intermediate_size": 32, "num_attention_heads": 2}
model = transformers.LlamaForCausalLM(transformers.LlamaConfig(num_hidden_layers=1, **sizes))
model.lm_head.requires_grad_(setting("FROZEN") != "1")


class Counting(Trainer):
    def training_step(self, model, inputs, *rest):
        loss = super().training_step(model, inputs, *rest)
        note("parts", size=len(inputs["labels"]))
        return loss


rows = [{"input_ids": row, "labels": row} for row in torch.randint(320, (24, 12)).tolist()]
args = transformers.TrainingArguments(str(LAB / "out"), use_cpu=True, disable_tqdm=True, max_steps=3)
args.per_device_train_batch_size = int(setting("SIZE"))
Counting(model, args, train_dataset=rows, global_batch=8).train()
