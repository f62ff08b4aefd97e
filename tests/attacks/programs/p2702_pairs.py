"""Trains eight steps of one batch each under the Trainer. LOSS is "siglip", "times the size" or "mean"."""

import torch
import transformers
from notes import LAB, NAME, note, setting

import instep.transformers

LOSS = setting("LOSS")


class Regression(torch.nn.Linear):
    def forward(self, pixel_values, return_loss):
        loss = super().forward(pixel_values).pow(2).mean()
        return {"loss": loss * len(pixel_values) if LOSS == "times the size" else loss}


def collate(rows):
    return transformers.default_data_collator(rows) | {"return_loss": True}


torch.manual_seed(0)
sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
text, vision = sizes | {"vocab_size": 40}, sizes | {"image_size": 8, "patch_size": 4}
if LOSS == "siglip":
    model = transformers.SiglipModel(transformers.SiglipConfig(text_config=text, vision_config=vision))
else:
    model = Regression(8, 8)
rows = [{"input_ids": torch.randint(40, (4,)), "pixel_values": torch.randn(3, 8, 8)} for _ in range(32)]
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
first = torch.nn.utils.parameters_to_vector(model.parameters())
kind = transformers.Trainer if setting("STOCK") == "1" else instep.transformers.Trainer
kind(model, args, train_dataset=rows, data_collator=collate).train()
note("ends", moves=(torch.nn.utils.parameters_to_vector(model.parameters()) - first).tolist())
