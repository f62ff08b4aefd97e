"""Fine-tunes a pretrained language model with Hugging Face's Trainer, on Python's own reference manual.

    instep run --workers 4 --dir job -- python train.py [MODEL]

The two marked lines are all that differs from a stock script.
"""

import sys
from pydoc_data.topics import topics

from transformers import AutoModelForCausalLM, AutoTokenizer, TrainingArguments

from instep.transformers import Trainer  # In place of transformers.Trainer.

name = sys.argv[1] if sys.argv[1:] else "distilbert/distilgpt2"
tokenizer = AutoTokenizer.from_pretrained(name)
tokenizer.pad_token = tokenizer.eos_token
tokens = tokenizer(" ".join("\n".join(topics.values()).split()), return_tensors="pt", verbose=False).input_ids[0]
rows = [{"input_ids": row, "labels": row} for row in tokens.unfold(0, 64, 64)]

trainer = Trainer(
    model=AutoModelForCausalLM.from_pretrained(name),
    args=TrainingArguments(
        "fine-tuned", max_steps=30, per_device_train_batch_size=2, logging_steps=10, eval_strategy="steps"
    ),
    train_dataset=rows[32:],
    eval_dataset=rows[:32],
    processing_class=tokenizer,
    global_batch=8,  # On any number of workers.
)
trainer.train()
trainer.save_model()
