"""Trains a small Whisper under the Trainer, with two batches a step. With MASKS=1 it uses its own SpecAugment."""

import torch
import transformers
from notes import LAB, NAME, note, setting

import instep.transformers

torch.manual_seed(0)
sizes = {"layers": 1, "attention_heads": 2, "ffn_dim": 16}
config = transformers.WhisperConfig(
    d_model=16,
    num_mel_bins=4,
    max_source_positions=50,
    dropout=0.1,
    apply_spec_augment=setting("MASKS") == "1",
    mask_time_prob=0.4,
    **{f"encoder_{name}": size for name, size in sizes.items()},
)


class Classifier(transformers.WhisperModel):
    def forward(self, input_features, labels):
        masked = self._mask_input_features(input_features)
        note("masks", frames=masked[:, 0].eq(0).nonzero().tolist())
        return {"loss": torch.nn.functional.cross_entropy(self.encoder(masked)[0].mean(1), labels)}


config.update({f"decoder_{name}": size for name, size in sizes.items()})
model = Classifier(config)
rows = [{"input_features": torch.randn(4, 100), "labels": n % 16} for n in range(32)]
args = transformers.TrainingArguments(
    str(LAB / f"{NAME} out"),
    max_steps=8,
    per_device_train_batch_size=2,
    optim="sgd",
    learning_rate=0.1,
    save_strategy="no",
    use_cpu=True,
    disable_tqdm=True,
)
first = model.encoder.conv1.weight.clone()
instep.transformers.Trainer(model, args, train_dataset=rows, global_batch=4).train()
note("ends", moves=(model.encoder.conv1.weight - first).tolist())
