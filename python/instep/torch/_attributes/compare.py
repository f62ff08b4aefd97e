"""Names the place at which two encodings differ."""

import json
from typing import Any

from .encode import Saved


def first_difference(before: Saved, after: Saved) -> str | None:
    """The path of a plain value or a container that differs. The values of arrays are not compared."""
    for name, text in before.texts.items():
        if after.texts.get(name) != text:
            return _differing(json.loads(text), json.loads(after.texts.get(name, "null")), name)
    return None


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
