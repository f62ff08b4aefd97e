"""The same training in one process of plain PyTorch. Of instep it uses only the order of the samples."""

import torch
from language_model import CLIP, GLOBAL_BATCH, SEED, build, mean_loss, passages

from instep.torch import Shuffle


def losses(steps: int) -> list[float]:
    data = passages()
    model, optimizer, scheduler = build(steps)
    shuffle = Shuffle(len(data), SEED)
    found = []
    for step in range(steps):
        batch = data[[shuffle(step * GLOBAL_BATCH + offset) for offset in range(GLOBAL_BATCH)]]
        loss = mean_loss(model, batch)
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), CLIP)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        found.append(loss.item())
    return found
