"""Ranges of a state's bytes, as crates/python/src/mirror.rs hands them over."""

import torch

Piece = tuple[torch.Tensor | bytes, int, int]
"""A range of bytes. Those of a tensor count in C order."""


def device_of(pieces: list[Piece]) -> torch.device:
    return next(source.device for source, _, _ in pieces if isinstance(source, torch.Tensor))


def bytes_of(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().contiguous().as_strided([tensor.numel()], [1]).view(torch.uint8)
