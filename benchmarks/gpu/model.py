"""A language model with the tensors of OPT, whose embedding is tied, and the text that it is trained on."""

from typing import NamedTuple

import torch
from torch import nn
from torch.nn import functional


class Size(NamedTuple):
    width: int
    layers: int
    heads: int
    words: int
    tokens: int


SIZES = {
    "tiny": Size(64, 2, 2, 5008, 32),
    "125m": Size(768, 12, 12, 50272, 2048),
    "1.3b": Size(2048, 24, 32, 50272, 2048),
}


class Layer(nn.Module):
    def __init__(self, width: int, heads: int) -> None:
        super().__init__()
        self.heads = heads
        self.q, self.k, self.v, self.out = (nn.Linear(width, width) for _ in range(4))
        self.up, self.down = nn.Linear(width, 4 * width), nn.Linear(4 * width, width)
        self.first, self.second = nn.LayerNorm(width), nn.LayerNorm(width)

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        normed = self.first(x)
        q, k, v = (each(normed).unflatten(-1, (self.heads, -1)).transpose(1, 2) for each in (self.q, self.k, self.v))
        x = x + self.out(functional.scaled_dot_product_attention(q, k, v, is_causal=True).transpose(1, 2).flatten(2))
        return torch.add(x, self.down(functional.relu(self.up(self.second(x)))))


class Model(nn.Module):
    def __init__(self, size: Size) -> None:
        super().__init__()
        self.tokens = size.tokens
        self.words, self.places = nn.Embedding(size.words, size.width), nn.Embedding(size.tokens + 2, size.width)
        self.layers = nn.Sequential(*(Layer(size.width, size.heads) for _ in range(size.layers)))
        self.norm = nn.LayerNorm(size.width)
        for each in self.parameters():
            if each.dim() == 2:
                nn.init.normal_(each, std=0.02)

    def forward(self, first: int, sequences: int) -> torch.Tensor:
        """The loss of these sequences, with the matrix products in bf16."""
        device = self.words.weight.device
        rows, places = torch.arange(first, first + sequences, device=device), torch.arange(self.tokens, device=device)
        text = (places * (rows[:, None] % 7 + 1) + rows[:, None]) % 5000 + 4
        with torch.autocast(device.type, torch.bfloat16):
            logits = functional.linear(
                self.norm(self.layers(self.words(text) + self.places(places))), self.words.weight
            )
            return functional.cross_entropy(logits.flatten(0, 1).float(), text.roll(-1, 1).flatten())
