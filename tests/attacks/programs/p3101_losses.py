"""Trains eight steps of one batch each under the Trainer. LOSS is "hard negatives", "dice", "variance" or "mean"."""

import torch
import transformers
from notes import LAB, NAME, note, setting
from torch.nn.functional import cross_entropy, mse_loss, normalize

import instep.transformers

LOSS = setting("LOSS")


class Encoder(torch.nn.Linear):
    def forward(self, first, second, third):
        a, b, c = map(super().forward, (first, second, third))
        if LOSS == "hard negatives":
            scores = 5 * normalize(a) @ normalize(torch.cat([b, c])).T
            return {"loss": cross_entropy(scores, torch.arange(len(a)))}
        if LOSS == "dice":
            found, wanted = a.sigmoid(), second > 0
            return {"loss": (1 - 2 * (found * wanted).sum(0) / (found + wanted).sum(0)).mean()}
        if LOSS == "variance":
            return {"loss": mse_loss(a, b) + (1 - (a.var(0) + 1e-4).sqrt()).relu().mean()}
        return {"loss": mse_loss(a, b)}


torch.manual_seed(0)
model = Encoder(8, 8)
rows = [{name: torch.randn(8) for name in ("first", "second", "third")} for _ in range(32)]
args = transformers.TrainingArguments(
    str(LAB / f"{NAME} out"),
    max_steps=8,
    per_device_train_batch_size=4,
    optim="sgd",
    learning_rate=0.1,
    save_strategy="no",
    use_cpu=True,
    disable_tqdm=True,
)
before = torch.nn.utils.parameters_to_vector(model.parameters())
kind = transformers.Trainer if setting("STOCK") == "1" else instep.transformers.Trainer
kind(model, args, train_dataset=rows).train()
note("ends", moves=(torch.nn.utils.parameters_to_vector(model.parameters()) - before).tolist())
