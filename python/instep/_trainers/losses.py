"""Whether the parts of a split batch add up to the whole batch's loss, as the loss's graph shows.

| the loss is a sum of multiples of | a part counts by |
| --- | --- |
| one cross-entropy | what that divides by: the weights of its labels, without the ignored ones |
| means over the samples, or sums that are divided by the part's count | that count |
| compiled or fused functions that were told a count of labels | that count |
| anything else, such as pairs of samples or a mean times its size | nothing, so the batch must not be split |
"""

import math
from typing import Any

import torch
from torch.nn.modules.batchnorm import _BatchNorm

from .graph import inputs_of, kind_of, shape_of, walk
from .mixing import is_layer, mixes_samples

_MEAN, _SUM = 1, 2
"""Values of a loss function's `reduction`."""
_LINEAR = {"Add", "Sub", "Rsub", "Neg", "ToCopy", "Clone", "Alias", "View", "Squeeze"}


class Unsplittable(BaseException):
    """Ends an attempt. It is no `Exception`, which a training step might catch."""


def weight_of_part(
    loss: torch.Tensor, samples: int, labels: int | None = None, model: torch.nn.Module | None = None
) -> float | None:
    """`labels` is the count that the loss was told to divide by, if any."""
    count, root = samples if labels is None else labels, loss.grad_fn
    if root is None or not count:
        return count
    # The trainers divide by their accumulation, which is 1 here.
    if labels is None and _divides_by(root, 1):
        (root,) = inputs_of(root)
    if _scales_by(root, samples, count) or mixes_samples(root, samples, model):
        return None
    terms = _terms(root, count)
    if any(_is_cross_entropy(term) and _chooses_a_position(term) for term in terms):
        return None
    if len(terms) == 1 and _is_cross_entropy(terms[0]) and not _compares_samples(terms[0], samples):
        return float(terms[0]._saved_total_weight)
    # Nothing shows what a compiled or a fused function does, unless it was told what to divide by.
    visible = [it for it in terms if labels is None or not isinstance(it, torch.autograd.function.BackwardCFunction)]
    return count if all(_is_mean(term, samples, count) for term in visible) else None


def has_batch_norm(model: torch.nn.Module) -> bool:
    """Its mode doesn't count, since any hook may change that. TorchScript keeps only a layer's name."""
    return any(isinstance(it, _BatchNorm) or "BatchNorm" in getattr(it, "original_name", "") for it in model.modules())


def _reduction(node: Any) -> int | None:
    return {"Mean": _MEAN, "Sum": _SUM}.get(kind_of(node)) or getattr(node, "_saved_reduction", None)


def _divides_by(node: Any, count: float) -> bool:
    return (
        kind_of(node) == "Div" and _is_scaling(node) and torch.as_tensor(node._saved_other).eq(count).all().item() == 1
    )


def _is_scaling(node: Any) -> bool:
    has_one_input = len(inputs_of(node)) == 1
    return has_one_input and (
        kind_of(node) == "Mul" or (kind_of(node) == "Div" and node.next_functions[0][0] is not None)
    )


def _is_divided_sum(node: Any, count: int) -> bool:
    return _divides_by(node, count) and all(_reduction(each) == _SUM for each in _terms(inputs_of(node)[0], count))


def _terms(node: Any, count: int) -> list[Any]:
    is_mean_of_one = kind_of(node) == "Mean" and not node._saved_self_sym_sizes
    if kind_of(node) in _LINEAR or is_mean_of_one or (_is_scaling(node) and not _is_divided_sum(node, count)):
        return [term for each in inputs_of(node) for term in _terms(each, count)]
    return [node]


def _scales_by(node: Any, samples: int, count: int) -> bool:
    """Whether a term's factor may be the part's size, and so be no constant."""
    if _terms(node, count) == [node]:
        return False
    if _is_scaling(node):
        factor = node._saved_self if node.next_functions[0][0] is None else node._saved_other
        if torch.as_tensor(factor).abs().eq(samples).any():
            return True
    return any(_scales_by(each, samples, count) for each in inputs_of(node))


def _is_cross_entropy(node: Any) -> bool:
    return kind_of(node).startswith("NllLoss") and _reduction(node) == _MEAN


def _chooses_a_position(node: Any) -> bool:
    """Whether each class is a row of the last layer, as an answer's first token is. The padding then adds classes."""
    layers = (it for it in walk([node], is_layer) if is_layer(it))
    return any(shape_of(layer)[:1] == [node._saved_self.numel()] for layer in layers)


def _compares_samples(node: Any, samples: int) -> bool:
    """A contrastive loss, whose classes are the batch's own samples."""
    scores = [it for softmax in inputs_of(node) for it in inputs_of(softmax)]
    is_classifier = any(kind_of(it) == "Addmm" for it in walk(scores, lambda it: kind_of(it) != "View"))
    rows, *columns = node._saved_self.shape
    # Each sample may have several views, and may be left out of its own row.
    return not is_classifier and rows % samples == 0 and columns in ([rows], [rows - 1])


def _is_mean(node: Any, samples: int, count: int) -> bool:
    if _is_cross_entropy(node):
        is_unweighted = node._saved_total_weight.item() in (count, node._saved_target.numel() * (count == samples))
        return is_unweighted and not _compares_samples(node, samples)
    if _is_divided_sum(node, count):
        return True
    if _reduction(node) != _MEAN or count % samples:
        return False
    # A mean over a selection has another number of terms.
    terms = math.prod(node._saved_self_sym_sizes) if kind_of(node) == "Mean" else node._saved_self.numel()
    return bool(terms and terms % samples == 0)
