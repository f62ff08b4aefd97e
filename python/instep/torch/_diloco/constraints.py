"""Weights that the forward pass itself changes, as `Embedding(max_norm=)` does, under `local_steps=`.

An evaluation between two of the job's steps changes them too. The job undoes that, and loses nothing. It would also
undo the loop's own change, so the two must be told apart. PyTorch's rescaling is repeated on the job's weights. For any
other layer, hooks take checksums before and after each call of the model.
"""

from collections.abc import Iterable
from typing import Any

import torch
from torch.nn.modules.module import register_module_forward_hook, register_module_forward_pre_hook

from .._checks.guard import checksum
from .._program.plain import original_of

_TABLES = torch.nn.Embedding, torch.nn.EmbeddingBag
_MOST_RESCALINGS = 16
"""Rounding may leave a row too long, so that the next look-up rescales it again."""


class Constraints:
    def __init__(self, model: torch.nn.Module) -> None:
        self._modules = {id(original_of(it)) for it in model.modules()}
        self._tables = [it for it in model.modules() if type(it) in _TABLES]
        self._watched: set[torch.Tensor] = set()
        """The weights that other layers change."""
        self._harmless: dict[torch.Tensor, set[int]] = {}
        """The checksums of the job's value, and of those that forward passes have made of it."""
        self._hooks: list[Any] = []
        self._outermost: object = None
        self._were_harmless: list[torch.Tensor] = []
        self.note(it.weight for it in model.modules() if isinstance(it, _TABLES) and it.max_norm is not None)

    def note(self, weights: Iterable[torch.Tensor]) -> None:
        """Takes the weights that a local step has changed before its optimizer."""
        self._watched.update(it for it in weights if not self._tables_of(it))

    def _tables_of(self, weight: torch.Tensor) -> list[Any]:
        return [it for it in self._tables if it.weight is weight and it.max_norm is not None]

    def begin_watching(self) -> None:
        """Called when the model has got the job's weights."""
        self.end_watching()
        self._harmless = {it: {checksum(it)} for it in self._watched}
        if self._watched:
            # A module's own hooks would be copied and pickled with it.
            self._hooks.append(register_module_forward_pre_hook(self._before))
            self._hooks.append(register_module_forward_hook(self._after, always_call=True))

    def end_watching(self) -> None:
        self._outermost = None
        while self._hooks:
            self._hooks.pop().remove()

    def close(self) -> None:
        self._watched.clear()
        self.end_watching()

    def _before(self, module: torch.nn.Module, *_: object) -> None:
        if torch.compiler.is_compiling() or self._outermost is not None:
            return
        if id(module) in self._modules or id(module._modules.get("_orig_mod")) in self._modules:
            self._outermost = module
            self._were_harmless = [it for it, sums in self._harmless.items() if checksum(it) in sums]

    def _after(self, module: torch.nn.Module, *_: object) -> None:
        if not torch.compiler.is_compiling() and module is self._outermost:
            self._outermost = None
            for weight in self._were_harmless:
                self._harmless[weight].add(checksum(weight))

    def explains(self, own: torch.Tensor, jobs: torch.Tensor) -> bool:
        """Whether forward passes alone have made this worker's weight of the job's."""
        if own in self._harmless:
            return checksum(own) in self._harmless[own]
        if not (tables := self._tables_of(own)) or own.shape != jobs.shape:
            return False
        rows, candidates = own.detach(), jobs.detach().to(own)
        for table in tables * _MOST_RESCALINGS:
            differs = ~rows.isclose(candidates, rtol=0, atol=0, equal_nan=True).all(1)
            if not differs.any():
                return True
            rows, candidates = rows[differs], candidates[differs]
            indices = torch.arange(len(rows), device=rows.device)
            torch.embedding_renorm_(candidates, indices, table.max_norm, table.norm_type)
        return False
