"""A small Llama that reads bytes, and its text: the language reference that ships with Python. No instep here."""

from pydoc_data.topics import topics

import torch
from transformers import LlamaConfig, LlamaForCausalLM

CONTEXT = 64
GLOBAL_BATCH = 24
CLIP = 1.0
SEED = 0
PADDING = 0
"""These passages all have one length. Shorter ones would be filled up with this token, which the loss leaves out."""


def passages() -> torch.Tensor:
    """One row for each sample."""
    text = torch.tensor(list(" ".join("\n".join(topics.values()).split()).encode()))
    return text.unfold(0, CONTEXT, CONTEXT)


def predicted_tokens(batch: torch.Tensor) -> int:
    return int((batch[:, 1:] != PADDING).sum())


def mean_loss(model, batch: torch.Tensor) -> torch.Tensor:
    """A mean over the predicted tokens, and not over the rows."""
    return model(batch, labels=batch.masked_fill(batch == PADDING, -100)).loss


def build(steps: int):
    torch.manual_seed(SEED)
    config = LlamaConfig(
        vocab_size=256,
        hidden_size=96,
        intermediate_size=256,
        num_hidden_layers=2,
        num_attention_heads=4,
        max_position_embeddings=CONTEXT,
        tie_word_embeddings=True,
    )
    model = LlamaForCausalLM(config)
    optimizer = torch.optim.AdamW(model.parameters(), lr=2e-3, betas=(0.9, 0.95), weight_decay=0.1)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda done: min((done + 1) / 40, 1 - done / (steps + 1)))
    return model, optimizer, scheduler


def continue_text(model, prompt: str) -> str:
    tokens = torch.tensor([list(prompt.encode())])
    written = model.generate(tokens, attention_mask=torch.ones_like(tokens), max_length=CONTEXT, pad_token_id=PADDING)
    return bytes(written[0].tolist()).decode(errors="replace")
