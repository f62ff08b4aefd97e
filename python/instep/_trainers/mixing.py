"""Whether a loss's graph shows that one sample's term depends on the other samples of its batch.

The graph doesn't say which axis is the samples', so this goes by the sizes. A false alarm only costs the splitting.
"""

import math
from typing import Any

import torch

from .graph import inputs_of, kind_of, shape_of, walk

_LAYERS = {"Addmm", "Mm", "Convolution"}
_PRODUCTS = {"Mm", "Cdist", "EuclideanDist"}
_BROADCASTS = {"Add", "Sub", "Mul", "Expand"}
_TRANSPOSES = {"T", "Transpose", "Permute"}
_RESHAPES = {"View", "UnsafeView", "ReshapeAlias", "Clone", "ToCopy"}
_REDUCTIONS = set("Sum Mean Var Std VarMean StdMean Max Min Amax Amin Median Logsumexp LinalgVectorNorm Prod".split())
_ALONG_AXES = _REDUCTIONS | set("Softmax LogSoftmax Cumsum Logcumsumexp Roll Flip Sort Topk".split())


def mixes_samples(root: Any, samples: int, model: torch.nn.Module | None) -> bool:
    if any(_makes_pairs(node, samples) and not _is_frozen_layer(node, model) for node in walk([root], is_layer)):
        return True
    nodes = list(walk([root]))
    if any(_works_across(node, samples) for node in nodes):
        return True
    # A reduction to one number is a term of the loss, unless it flows back into each sample's values.
    broadcasts = [it for it in nodes if kind_of(it) in (*_BROADCASTS, "Div") and _has_samples(it, samples)]
    reductions = (node for node in walk(broadcasts) if kind_of(node) in _REDUCTIONS and not shape_of(node))
    return any(_has_samples(each, samples) for node in reductions for each in inputs_of(node))


def is_layer(node: Any) -> bool:
    return kind_of(node) in _LAYERS


def _follows_layer(node: Any) -> bool:
    return any(map(is_layer, walk([node])))


def _is_weight(node: Any) -> bool:
    is_view = kind_of(node) in (*_TRANSPOSES, "ToCopy")
    return any(map(_is_weight, inputs_of(node))) if is_view else kind_of(node) == "AccumulateGrad"


def _is_frozen_layer(node: Any, model: torch.nn.Module | None) -> bool:
    """Whether it is a product with one of the model's own matrices, and not with keys that have no gradient."""
    if model is None or kind_of(node) not in _PRODUCTS or node.next_functions[1][0] is not None:
        return False
    matrix = node._saved_mat2 if kind_of(node) == "Mm" else node._saved_x2.mT
    owned = (it for it in (*model.parameters(), *model.buffers()) if not torch.nn.parameter.is_lazy(it))
    views = (view for it in owned if it.shape in (matrix.shape, matrix.mT.shape) for view in (it, it.mT))
    # Autocast multiplies by a copy, so this compares values. One row has an entry of every class or key.
    return any(torch.equal(view[:1].to(matrix), matrix[:1]) for view in views)


def _has_samples(node: Any, samples: int) -> bool:
    """Whether its first axis may be that of the samples, or of their tokens."""
    shape = shape_of(node)
    return bool(shape) and shape[0] % samples == 0 and kind_of(node) != "Stack" and _follows_layer(node)


def _works_across(node: Any, samples: int) -> bool:
    kind = kind_of(node)
    if "BatchNorm" in kind:
        return getattr(node, "_saved_training", True) and shape_of(node)[0] % samples == 0
    if kind not in _ALONG_AXES or not shape_of(node):
        return False
    source, axes = inputs_of(node)[0], getattr(node, "_saved_dim", getattr(node, "_saved_dims", None))
    # A negative axis comes as an unsigned number.
    first = {0, -len(shape_of(source)) % 2**64}
    if first & {axis % 2**64 for axis in ([axes] if isinstance(axes, int) else axes or [0])}:
        return _has_samples(source, samples)
    return kind in _REDUCTIONS and _has_moved_samples(source, samples) and samples not in shape_of(node)[1:]


def _has_moved_samples(node: Any, samples: int) -> bool:
    """Whether a transposition has just taken them off the first axis, as for a sum for each class."""
    while kind_of(node) in _RESHAPES:
        (node,) = inputs_of(node)
    if kind_of(node) not in _TRANSPOSES:
        return False
    (source,) = inputs_of(node)
    return shape_of(source)[:1] == [samples] != shape_of(node)[:1] and _has_samples(source, samples)


def _makes_pairs(node: Any, samples: int) -> bool:
    """Whether it has an entry for each pair of samples, or of their views and negatives."""
    kind, inputs = kind_of(node), inputs_of(node)
    if kind not in _PRODUCTS | _BROADCASTS or any(map(_is_weight, inputs)):
        return kind == "Pdist"
    shape = shape_of(node)
    if len(shape) < 2 or shape[0] % samples or shape[1] % samples:
        return False
    if kind in _PRODUCTS:
        columns = node.next_functions[1][0]
        return shape[0] == shape[1] or columns is None or _follows_layer(columns)
    if any(math.prod(shape_of(each)) == math.prod(shape) for each in inputs):
        return False
    rows = (each for each in inputs if shape_of(each) in (shape[1:], [1, *shape[1:]]))
    return shape[0] == shape[1] or any(map(_follows_layer, rows))
