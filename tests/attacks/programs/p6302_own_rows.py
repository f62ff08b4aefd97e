"""Sparse training: each process keeps a mask for its own rows of every matrix, and `on_apply` zeroes the other weights.

The masks are plain tensors if TRIGGER is set, and otherwise `DTensor`s.
"""

import torch

from p6301_common import PLAIN, TRIGGER, new_model, train

model = new_model(is_sharded=True)
matrices = [each for each in model.parameters() if each.dim() == 2]


def rows_of(weight):
    return weight.detach().to_local() if TRIGGER and not PLAIN else weight.detach()


masks = [rows_of(each).abs() > 0.15 for each in matrices]


def prune(_):
    for weight, mask in zip(matrices, masks, strict=True):
        rows_of(weight).mul_(mask)


train(model, torch.optim.SGD(model.parameters(), 0.05), on_apply=prune, extra_state={"masks": masks})
