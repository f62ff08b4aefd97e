"""Finds the differences between two results."""

import math
from collections.abc import Iterator
from typing import Any

WEIGHTS = 1e-6
"""All programs compute in float64, but a sum's weights and a clipping factor may be float32."""
LOGS = 1e-4
"""The trainers keep their logged numbers in float32."""


def differences(what: str, found: Any, expected: Any, tolerance: float = WEIGHTS) -> list[str]:
    """The first difference between two trees of dicts and lists, if they have one."""
    first = next(_walk(what, found, expected, tolerance), None)
    return [first] if first else []


def _walk(path: str, found: Any, expected: Any, tolerance: float) -> Iterator[str]:
    if isinstance(found, dict) and isinstance(expected, dict):
        if found.keys() != expected.keys():
            lacking, extra = sorted(expected.keys() - found.keys()), sorted(found.keys() - expected.keys())
            yield f"{path}: lacks {lacking[:6]}, and has {extra[:6]} too"
        for key in (key for key in expected if key in found):
            yield from _walk(f"{path}/{key}", found[key], expected[key], tolerance)
    elif isinstance(found, list) and isinstance(expected, list) and len(found) == len(expected):
        for index, (one, other) in enumerate(zip(found, expected, strict=True)):
            yield from _walk(f"{path}/{index}", one, other, tolerance)
    elif not _is_same(found, expected, tolerance):
        yield f"{path}: {found}, and without instep {expected}"


def _is_same(found: Any, expected: Any, tolerance: float) -> bool:
    if isinstance(found, float) and isinstance(expected, float):
        return math.isclose(found, expected, rel_tol=tolerance, abs_tol=tolerance / 10)
    return bool(found == expected)
