"""Names the place at which two encodings differ."""

import json
from collections.abc import Iterator
from typing import Any

from .encode import Saved


def first_difference(before: Saved, after: Saved) -> str | None:
    """The path of a plain value or a container that differs. The values of arrays are not compared."""
    for name, text in before.texts.items():
        if after.texts.get(name) != text:
            return _differing(json.loads(text), json.loads(after.texts.get(name, "null")), name)
    return None


def new_values(before: Saved, after: Saved) -> Iterator[tuple[str, Any, Any]]:
    """The path, the old encoding and the new one of each plain value that is new or has changed."""
    for name, text in after.texts.items():
        if before.texts.get(name) != text:
            yield from _new_values(json.loads(before.texts.get(name, "null")), json.loads(text), name)


def _new_values(before: Any, after: Any, path: str) -> Iterator[tuple[str, Any, Any]]:
    old, new = _children(before), _children(after)
    if not new:
        yield path, before, after
    for name, child in new.items():
        if old.get(name) != child:
            yield from _new_values(old.get(name), child, f"{path}/{name}")


def _differing(before: Any, after: Any, path: str) -> str:
    old, new = _children(before), _children(after)
    for name in old | new:
        if json.dumps(old.get(name, [])) != json.dumps(new.get(name, [])):
            return _differing(old.get(name), new.get(name), f"{path}/{name}") if old and new else path
    return path


def _children(node: Any) -> dict[str, Any]:
    match node:
        case ["holder", _, _, ["list" | "deque", *_], attributes, items]:
            return {**attributes, **{str(index): item for index, item in enumerate(items)}}
        case ["holder", _, _, ["dict" | "defaultdict" | "OrderedDict", *_], attributes, pairs]:
            return {**attributes, **{str(key[-1] if isinstance(key, list) else key): item for key, item in pairs}}
        case ["holder", _, _, _, attributes, _] | ["flat", _, attributes]:
            return dict(attributes)
    return {}
