"""Says which parts of a PyTorch state the processes of a group must begin with alike.

| a part | may differ |
| --- | --- |
| a shard | yes |
| a parameter of the model | yes, since it is drawn at random |
| a buffer of the model, and a tensor of a module in `extra_state` | if the model is replicated, as under DDP |
| a copy of one of those that is no shard, as an average begins | yes |
| anything else | no |
"""

import json
from collections.abc import Iterator

import torch

from ..._arrays.view import View, is_distributed, local_part
from ..._checks.first_values import check_are_alike, leaves
from .._attributes import Saved, new_values
from .._state.tree import State


def check_processes_begin_alike(state: State, model: torch.nn.Module, *, is_sharded: bool) -> None:
    parts, saved = state.read_by_state_dict(), state.objects.save()
    modules = [model, *(each.part for each in state.extras.values() if each.is_module)]
    drawn = [*model.parameters()] if is_sharded else [it for each in modules for it in _tensors_of(each)]
    weights = {id(each): each for each in drawn if not is_distributed(each)}

    def is_copy(value: object) -> bool:
        if not isinstance(value, torch.Tensor):
            return False
        alike = (each for each in weights.values() if each.shape == value.shape)
        return any(torch.equal(each.detach().to(value.device, value.dtype), local_part(value)) for each in alike)

    values = {name: it for name, it in leaves(parts | saved.arrays) if id(it) not in weights and not _is_cut(it, name)}
    attributes = {path: _plain(encoded) for path, _, encoded in new_values(Saved(), saved)}
    check_are_alike(attributes | values, is_copy)


def _tensors_of(module: torch.nn.Module) -> Iterator[torch.Tensor]:
    yield from module.parameters()
    yield from module.buffers()


def _plain(encoded: object) -> object:
    return json.dumps(encoded) if isinstance(encoded, list) else encoded


def _is_cut(value: object, name: str) -> bool:
    return is_distributed(value) and View.of(value, name).rows is not None
