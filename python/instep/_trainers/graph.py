"""The nodes of a loss's autograd graph."""

from collections.abc import Callable, Iterator
from typing import Any

import torch


def kind_of(node: Any) -> str:
    is_custom = isinstance(node, torch.autograd.function.BackwardCFunction)
    return "" if is_custom else type(node).__name__.partition("Backward")[0]


def inputs_of(node: Any) -> list[Any]:
    sources = (_source(*edge) for edge in node.next_functions)
    return [each for each in sources if each is not None]


def _source(node: Any, output: int) -> Any:
    """`DistributedDataParallel` passes a model's outputs through one node, which has an input for each tensor."""
    is_sink = type(node).__name__ == "_DDPSinkBackward"
    if is_sink and (output == 0 or len(node.next_functions) == len(node._input_metadata)):
        return node.next_functions[output][0]
    return node


def shape_of(node: Any) -> list[int]:
    """That of the node's first result. A nested tensor has none."""
    result = node._input_metadata[0]
    return [] if result.is_nested_tensor else list(result.shape)


def walk(roots: list[Any], stops_at: Callable[[Any], bool] = lambda _: False) -> Iterator[Any]:
    """These nodes and all that they were computed from, each once."""
    seen, waiting = set(roots), list(roots)
    while waiting:
        yield (node := waiting.pop())
        new = set() if stops_at(node) else set(inputs_of(node)) - seen
        seen |= new
        waiting += new
