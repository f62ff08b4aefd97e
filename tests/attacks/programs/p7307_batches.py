"""Trains 100 rows up to the step UNTIL with a global batch of 16, in batches of SIZE, under the trainer KIND."""

import torch

from notes import LAB, setting

size, until, drops = int(setting("SIZE")), int(setting("UNTIL")), setting("DROP_LAST") == "1"
if setting("KIND") == "lightning":
    import lightning
    from lightning.pytorch.demos.boring_classes import BoringModel

    from instep.lightning import InstepStrategy

    trainer = lightning.Trainer(
        strategy=InstepStrategy(global_batch=16), accelerator="cpu", max_steps=until, logger=False
    )
    trainer.fit(BoringModel(), torch.utils.data.DataLoader(torch.ones(100, 32), size, shuffle=True, drop_last=drops))
else:
    import transformers

    from instep.transformers import Trainer

    model = transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=128, n_embd=16, n_layer=1, n_head=2))
    rows = [{"input_ids": [n, n + 1], "labels": [n, n + 1]} for n in range(100)]
    options = {"per_device_train_batch_size": size, "dataloader_drop_last": drops, "lr_scheduler_type": "constant"}
    args = transformers.TrainingArguments(
        str(LAB / "out"), use_cpu=True, max_steps=until, save_strategy="no", **options
    )
    Trainer(model, args, train_dataset=rows, global_batch=16).train()
