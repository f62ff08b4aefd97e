"""Refuses BatchNorm in an additive job without `micro_batch`.

A pass may then have any number of samples. One of a single sample makes BatchNorm raise, and that worker's loss gives
the others such passes too. See journal/runs/review-additive.md.
"""

import torch
from torch.nn.modules.batchnorm import _BatchNorm

from .._groups.processes import refusal
from .check import Check


class BatchStatistics(Check):
    """It looks at each step, since a loop may change the mode of a layer after `join`."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._layers = {name: it for name, it in model.named_modules() if isinstance(it, _BatchNorm)}

    def after_backward(self, *, has_gradients: bool) -> None:
        for name, layer in self._layers.items():
            if has_gradients and (layer.training or layer.running_mean is None):
                raise refusal(
                    f"the BatchNorm {name!r} normalizes over its batch, and with additive=True a pass may have as "
                    "little as one sample\nhint: pass micro_batch= to join() and loop over runs of that many samples, "
                    "or leave additive=True out. If the layer is not trained, call its eval()"
                )
