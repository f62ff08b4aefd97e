"""Tells from samples of a tensor and of a parameter whether the one has changed as an average of the other does.

`weights` has the parameter's samples at the last three looks. The loop may update its average before `advance` or
after it, so either of the last two may have gone into it.
"""

from itertools import pairwise

import numpy as np

from ... import _native
from ..._arrays.tensors import Array

_LARGEST_SINE = 0.014
_SMALLEST_SINE = 1e-6
"""Anything less is rounding."""
_MARGIN = 10
"""A move must point this many times more exactly at the weights than in any direction that has another explanation."""
_COPY_ERROR = 0.1
"""A tensor that ends this near the weights, as a share of its move, is a copy, perhaps in a coarser type."""
_SLOWEST_COPY = 0.02
"""An older copy of the weights moves at least this share of their own move."""
_ROUNDING = 2.0**-24


def is_averaging(old: Array, new: Array, weights: list[Array]) -> bool:
    if not _mixes(old, new, weights):
        return False
    return _moves_towards(old, new, weights) or bool(_add_the_weights(old[None], new[None], weights)[0])


def may_any_be_averaging(olds: Array, news: Array, weights: list[Array]) -> bool:
    """False only if `is_averaging` is false for every row."""
    if not (rows := _mixes(olds, news, weights)):
        return False
    olds, news = olds[rows], news[rows]
    return _may_any_move_towards(olds, news, weights) or bool(_add_the_weights(olds, news, weights).any())


def _mixes(olds: Array, news: Array, weights: list[Array]) -> list[int]:
    """The rows that are nearly a mix of their old value and the weights. Each test below demands twice as much or more.

    This one takes microseconds, and most tensors fail it.
    """
    return _native.rows_in_a_plane(olds.ravel(), news.ravel(), weights[-2:], 2 * _LARGEST_SINE, 2 * _ROUNDING)


@np.errstate(all="ignore")
def _add_the_weights(olds: Array, news: Array, weights: list[Array]) -> Array:
    """For each row, whether it is a multiple of its old value plus one of the weights, as any running sum is.

    That must fit far better than a multiple of either alone, and than a move along the weights' own path.
    """

    def distances(vectors: Array, directions: Array) -> Array:
        return np.asarray(np.linalg.norm(_across(vectors, directions), axis=-1))

    recent = np.array(weights)[:, None]
    rests = distances(_across(news, recent[1:]), _across(olds, recent[1:])).min(axis=0)
    others = [*distances(news, recent), distances(news, olds), *distances(news - olds, np.diff(recent, axis=0))]
    return np.asarray(
        _MARGIN**2 * np.maximum(rests, _ROUNDING * np.linalg.norm(news, axis=-1)) < np.min(others, axis=0)
    )


# Any tensor of the right shape is sampled, also one of infinities.
@np.errstate(all="ignore")
def _moves_towards(old: Array, new: Array, weights: list[Array]) -> bool:
    move = new - old
    targets = weights[-2:]
    # A copy that is one step behind moves part of the way towards the newer weights.
    if not _norm(move) or any(_norm(new - target) <= _COPY_ERROR * _norm(move) for target in targets):
        return False
    # An older copy follows the weights' own path, which may be straight. A normalized weight may change in length.
    path = [later - sooner for sooner, later in pairwise(weights)]
    others = [old, *(stretch for stretch in path if _norm(move) >= _SLOWEST_COPY * _norm(stretch))]
    rounding = _ROUNDING * _norm(new) / _norm(move)
    limit = min(_LARGEST_SINE + rounding, *(_sine(move, other) / _MARGIN for other in others))
    ways = [target - old for target in targets]
    return any(_norm(move) < _norm(way) and move @ way > 0 and _sine(move, way) < limit for way in ways)


@np.errstate(all="ignore")
def _may_any_move_towards(olds: Array, news: Array, weights: list[Array]) -> bool:
    """False only if `_moves_towards` is false for every row, by a wide margin."""
    moves, ways = news - olds, np.array(weights[-2:])[:, None] - olds
    cosines = (ways * moves).sum(axis=-1) / np.linalg.norm(ways, axis=-1) / np.linalg.norm(moves, axis=-1)
    return bool((cosines > 1 - _LARGEST_SINE).any())


@np.errstate(all="ignore")
def has_moved_to(saved: Array, old: Array, new: Array) -> bool:
    """Whether `new` is a copy of a saved tensor, or a multiple, as a correction of the bias makes.

    The measure is the move, since a slow average stays close to a saved copy of the first weights.
    """
    return _norm(_across(new, saved)) <= _COPY_ERROR * _norm(_across(new - old, saved))


def _across(vector: Array, direction: Array) -> Array:
    """The part of the vector that is at a right angle to the direction. Either may have several in rows."""
    squares = (direction * direction).sum(axis=-1, keepdims=True)
    along = (vector * direction).sum(axis=-1, keepdims=True) / np.where(squares == 0, 1, squares)
    return np.asarray(vector - direction * along)


def _sine(move: Array, direction: Array) -> float:
    """Of the angle between them."""
    return max(float(np.divide(_norm(_across(move, direction)), _norm(move))), _SMALLEST_SINE)


def _norm(vector: Array) -> float:
    return float(np.sqrt(vector @ vector))
