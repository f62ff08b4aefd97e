"""Collectives inside `apply`, which must give the same bits in every worker and in every replay.

Those that only move bytes do. A backend adds in an order that depends on the machine, so a reduction, as Muon's norms
and products make, is done as an all-gather and a sum in the order of the processes.
"""

import functools
from typing import Any

import torch

from ..._errors import changed_state

_SUM, _MEAN, _PRODUCT, _SCALED_SUM = 0, 1, 2, 8
"""PyTorch's numbers for these. Its other reductions are exact."""


def depends_on_order(arguments: tuple[Any, ...]) -> bool:
    """`arguments` are those of an operator of `c10d`."""
    return _reduction_in(arguments) in (_SUM, _MEAN, _PRODUCT, _SCALED_SUM)


def _reduction_in(arguments: tuple[Any, ...]) -> int | None:
    return next((each.op() for each in _objects_in(arguments) if each._has_method("op")), None)


def _objects_in(arguments: tuple[Any, ...]) -> list[Any]:
    """The process group comes first."""
    return [each for each in arguments if isinstance(each, torch.ScriptObject)]


def in_order(operator: str, arguments: tuple[Any, ...]) -> Any:
    """Returns what the operator would."""
    distributed: Any = torch.distributed
    group, reduction = distributed.ProcessGroup.unbox(_objects_in(arguments)[0]), _reduction_in(arguments)
    outputs, works = arguments[0], []

    def reduced(tensor: torch.Tensor) -> torch.Tensor:
        tensor = tensor.contiguous()
        parts = [torch.empty_like(tensor) for _ in range(group.size())]
        works.append(distributed.all_gather(parts, tensor, group, async_op=True))
        works[-1].wait()
        total = functools.reduce(torch.Tensor.mul_ if reduction == _PRODUCT else torch.Tensor.add_, parts)
        return total / len(parts) if reduction == _MEAN else total

    def scatter(output: torch.Tensor, whole: torch.Tensor) -> None:
        output.copy_(reduced(whole).view(group.size(), *output.shape)[group.rank()])

    match operator if reduction != _SCALED_SUM else None:
        case "allreduce_" | "allreduce_coalesced_":
            for tensor in outputs:
                tensor.copy_(reduced(tensor))
        case "reduce_":
            total = reduced(outputs[0])
            if group.rank() == arguments[3]:
                outputs[0].copy_(total)
        case "reduce_scatter_":
            outputs[0].copy_(list(map(reduced, arguments[1][0]))[group.rank()])
        case "_reduce_scatter_base_":
            scatter(outputs, arguments[1])
        case "reduce_scatter_tensor_coalesced_":
            for output, whole in zip(outputs, arguments[1], strict=True):
                scatter(output, whole)
        case _:
            raise changed_state(
                f"the optimizer or on_apply has called torch.distributed's {operator.strip('_')} with a kind of sum "
                "whose order depends on the machine, so workers would differ\nhint: use all_reduce() or "
                "reduce_scatter() with ReduceOp.SUM, or gather the tensors with full_tensor() and compute on those"
            )
    work = works[-1].boxed()
    return (outputs, work) if len(getattr(torch.ops.c10d, operator).default._schema.returns) == 2 else work
