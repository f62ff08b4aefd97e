"""The shape of what `all_gather` returns in an evaluation, where one worker has all of the data.

DDP adds a first dimension for the ranks, even for one rank. Lightning promises none if `world_size` is 1, as here.
A script that asks whether it has several ranks relies on that promise, and any other must expect DDP's shape.
"""

import ast
import functools
import linecache
import sys
import traceback

import torch

_FRAMEWORKS = "instep", "lightning", "lightning_utilities", "torch"
_COUNTS_OF_RANKS = "world_size", "num_devices"


@torch.compiler.disable  # type: ignore[untyped-decorator]
def expects_dimension_of_ranks() -> bool:
    """Decides by the source files of the functions that have led to this call."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    own = (it for it in frames if it.f_globals.get("__name__", "").partition(".")[0] not in _FRAMEWORKS)
    return not any(_has_case_for_one_device(it.f_code.co_filename) for it in own)


@functools.cache
def _has_case_for_one_device(path: str) -> bool:
    try:
        tree = ast.parse("".join(linecache.getlines(path)))
    except (SyntaxError, ValueError):
        return False
    return any(map(_asks_for_several_ranks, ast.walk(tree)))


def _asks_for_several_ranks(node: ast.AST) -> bool:
    """As `trainer.world_size > 1` and `torch.distributed.is_initialized()` do."""
    if isinstance(node, ast.Compare):
        sides = [ast.unparse(it).removesuffix("()").lower() for it in (node.left, *node.comparators)]
        return any(it.endswith(_COUNTS_OF_RANKS) for it in sides) and any(it in ("1", "2") for it in sides)
    return isinstance(node, ast.Attribute) and node.attr == "is_initialized"
