"""A step's last `on_train_batch_end`, for the members that can't call it.

It follows the optimizer and needs a batch, so an idle member and a joiner skip it.
"""

import zlib
from typing import Any

import torch
from lightning.pytorch.callbacks import Callback, LambdaCallback
from lightning.pytorch.utilities.model_helpers import is_overridden

from ..torch import Step

_HOOK = "on_train_batch_end"


def has_own_hook(trainer: Any) -> bool:
    """Whether any code of the program runs in it."""
    own = (it for it in trainer.callbacks if type(it) is LambdaCallback or not it.__module__.startswith("lightning."))
    return is_overridden(_HOOK, trainer.lightning_module) or any(is_overridden(_HOOK, it, Callback) for it in own)


def pass_buffers_on(step: Step, model: torch.nn.Module, *, has_called_hook: bool) -> None:
    """The members that have skipped the hook take the buffers of one that has called it. All members call this."""
    saved = {id(value) for value in model.state_dict(keep_vars=True).values()}
    buffers = sorted((name, it) for name, it in model.named_buffers() if id(it) in saved and it.numel())
    if not buffers:
        return
    checksums = [zlib.crc32(_words_of(buffer).numpy().data) for _, buffer in buffers]
    table = step.all_gather("trainer/buffers", torch.tensor([[has_called_hook, *checksums]])).wait()
    has_called = table[:, 0].bool()
    if not has_called.any():
        return
    root = int(has_called.nonzero()[0])
    differs = (table[~has_called, 1:] != table[root, 1:]).any(0).tolist()
    due = [pair for pair, is_due in zip(buffers, differs, strict=True) if is_due]
    handles = [step.broadcast(f"trainer/buffer {name}", _words_of(buffer), root) for name, buffer in due]
    for (_, buffer), handle in zip(due, handles, strict=True):
        words = handle.wait()
        if not has_called_hook:
            buffer.detach().copy_(_viewed_as(buffer, words.clone()))


def _words_of(buffer: torch.Tensor) -> torch.Tensor:
    """A step carries few types, and a buffer may have any."""
    words = torch.zeros(-(-buffer.nbytes // 4), dtype=torch.int32, device="cpu")
    _viewed_as(buffer, words).copy_(buffer.detach())
    return words


def _viewed_as(buffer: torch.Tensor, words: torch.Tensor) -> torch.Tensor:
    return words.view(buffer.dtype)[: buffer.numel()].view(buffer.shape)
