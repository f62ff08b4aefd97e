"""Collectives inside `apply`, which must give the same bits in every worker and in every replay.

Those that only move bytes do. A backend adds in an order that depends on the machine, so an all-reduce, as Muon's
norms and products make, is done as an all-gather and a sum in the order of the processes. Other sums are refused.
"""

from typing import Any

import torch

from ..._errors import changed_state

_SUM, _MEAN, _MINIMUM, _MAXIMUM = 0, 1, 3, 4
"""PyTorch's numbers for these."""


def depends_on_order(arguments: tuple[Any, ...]) -> bool:
    """`arguments` are those of an operator of `c10d`."""
    return _reduction_in(arguments) not in (None, _MINIMUM, _MAXIMUM)


def _reduction_in(arguments: tuple[Any, ...]) -> int | None:
    objects: list[Any] = [each for each in arguments if isinstance(each, torch.ScriptObject)]
    return next((each.op() for each in objects if each._has_method("op")), None)


def in_order(operator: str, arguments: tuple[Any, ...]) -> Any:
    """Returns what the operator would."""
    reduction = _reduction_in(arguments)
    if operator != "allreduce_" or reduction not in (_SUM, _MEAN):
        raise changed_state(
            f"the optimizer or on_apply has called torch.distributed's {operator.strip('_')}, perhaps through a "
            "product of sharded tensors. The order of its sum depends on the machine, so workers would differ\n"
            "hint: gather the tensors with full_tensor(), and compute on those"
        )
    distributed: Any = torch.distributed
    (tensor,), group = arguments[0], distributed.ProcessGroup.unbox(arguments[1])
    total, *others = parts = [torch.empty_like(tensor) for _ in range(group.size())]
    work = distributed.all_gather(parts, tensor, group, async_op=True)
    work.wait()
    for part in others:
        total += part
    tensor.copy_(total if reduction == _SUM else total / len(parts))
    return [tensor], work.boxed()
