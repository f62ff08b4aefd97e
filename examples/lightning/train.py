"""Fine-tunes a pretrained language model with Lightning, on Python's own reference manual.

    instep run --workers 4 --dir job -- python train.py [MODEL]

The two marked lines are all that differs from a stock script.
"""

import sys
from pydoc_data.topics import topics

import lightning
import torch
from torch.utils.data import DataLoader
from transformers import AutoModelForCausalLM, AutoTokenizer

from instep.lightning import InstepStrategy  # Added.

name = sys.argv[1] if sys.argv[1:] else "distilbert/distilgpt2"
tokenizer = AutoTokenizer.from_pretrained(name)
tokens = tokenizer(" ".join("\n".join(topics.values()).split()), return_tensors="pt", verbose=False).input_ids[0]
rows = tokens.unfold(0, 64, 64)


class LanguageModel(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.model = AutoModelForCausalLM.from_pretrained(name).train()

    def training_step(self, batch):
        loss = self.model(batch, labels=batch).loss
        self.log("loss", loss, prog_bar=True)
        return loss

    def validation_step(self, batch):
        self.log("val_loss", self.model(batch, labels=batch).loss, prog_bar=True)

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), 5e-5)


module = LanguageModel()
trainer = lightning.Trainer(
    strategy=InstepStrategy(global_batch=8),  # In place of "ddp".
    max_steps=30,
    val_check_interval=10,
    log_every_n_steps=10,
    gradient_clip_val=1.0,
)
trainer.fit(module, DataLoader(rows[32:], batch_size=2, shuffle=True), DataLoader(rows[:32], batch_size=8))
if trainer.is_global_zero:
    module.model.save_pretrained("fine-tuned")
