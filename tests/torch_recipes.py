"""Small PyTorch programs, each awkward in its own ways. Both the workers and the plain reference run them."""

from dataclasses import dataclass

import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

TOKENS = 11
ITEMS = 50
DATA = torch.randint(TOKENS, (ITEMS, 6), generator=torch.Generator().manual_seed(0))


class Tangle(nn.Module):
    """Tied weights, a checkpointed layer used twice, BatchNorm, and layers that are seldom or never used."""

    def __init__(self):
        super().__init__()
        self.embed = nn.Embedding(TOKENS, 8)
        self.frozen = nn.Linear(8, 8).requires_grad_(False)
        self.twice = nn.Linear(8, 8)
        self.norm = nn.BatchNorm1d(8)
        self.seldom = nn.Linear(8, 8)
        self.never = nn.Linear(8, 8)
        self.head = nn.Linear(8, TOKENS)
        self.head.weight = self.embed.weight
        self.register_buffer("constant", torch.rand(8, dtype=torch.float64))

    def forward(self, tokens):
        hidden = self.frozen(self.embed(tokens)) * self.constant
        for _ in range(2):
            hidden = checkpoint(self.twice, hidden, use_reentrant=True).tanh()
        hidden = self.norm(hidden.mT).mT
        if (tokens[:, 0] == 3).any():
            hidden = self.seldom(hidden)
        return self.head(hidden)


class Wide(nn.Module):
    """A matrix that threads split, and a convolution whose strides are not those that a snapshot restores."""

    def __init__(self):
        super().__init__()
        self.embed = nn.Embedding(TOKENS, 201)
        self.wide = nn.Linear(201, 343)
        self.convolve = nn.Conv2d(7, TOKENS, 7).to(memory_format=torch.channels_last)

    def forward(self, tokens):
        hidden = self.wide(self.embed(tokens)).tanh()
        return self.convolve(hidden.view(-1, 7, 7, 7)).reshape(*tokens.shape, TOKENS)


@dataclass(frozen=True)
class Recipe:
    model: type[nn.Module]
    dtype: torch.dtype
    tolerance: float
    """How far a step's change to a tensor may be from the reference's, as a share of that change."""
    batch: int | None = None
    global_batch: int | None = None
    wire_dtype: torch.dtype | None = None
    scaled: bool = False
    loader_workers: int = 0


RECIPES = {
    "tangle": Recipe(Tangle, torch.float64, 1e-7, global_batch=11, loader_workers=1),
    "starved": Recipe(Tangle, torch.float64, 1e-7, global_batch=2),
    "scaled": Recipe(Wide, torch.float32, 0.02, batch=3, wire_dtype=torch.bfloat16, scaled=True),
    "bfloat16": Recipe(Wide, torch.bfloat16, 0.1, batch=3),
}
CLIP = 0.2


def is_poisoned(step: int) -> bool:
    """In these steps, the gradients of even items are not finite."""
    return step % 7 == 0


class Program:
    def __init__(self, recipe: Recipe):
        self.model = recipe.model().to(recipe.dtype)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=0.01, weight_decay=0.1)
        self.scheduler = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(self.optimizer, 5, eta_min=0.005)
        self.scaler = torch.amp.GradScaler("cpu", growth_interval=4, enabled=recipe.scaled)

    def parts(self) -> dict:
        return {"model": self.model, "optimizer": self.optimizer, "scheduler": self.scheduler, "scaler": self.scaler}

    def state_dict(self) -> dict:
        return {name: part.state_dict() for name, part in self.parts().items()}

    def backward(self, step: int, items: torch.Tensor, pieces: int = 1) -> None:
        """Micro-batches of two. More `pieces` give the same gradient in more backward passes."""
        for micro in items.split(2):
            tokens = DATA[micro]
            loss = nn.functional.cross_entropy(self.model(tokens[:, :-1]).mT, tokens[:, 1:]) * len(micro) / len(items)
            if is_poisoned(step) and (micro % 2 == 0).any():
                loss = loss * torch.inf
            for _ in range(pieces):
                self.scaler.scale(loss / pieces).backward(retain_graph=True)
