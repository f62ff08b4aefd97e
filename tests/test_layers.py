"""The coordinator's folders form layers, as ARCHITECTURE.md describes: each imports only those before it."""

import re
from pathlib import Path

import pytest

COORDINATOR = Path(__file__).parents[1] / "crates/protocol/src/coordinator"
LAYERS = [
    "shared",
    "durability",
    "recovery",
    "election",
    "integrity",
    "ending",
    "membership",
    "step",
    "operator",
    "leader",
]
# Any layer reaches these through the coordinator's root, which has them from `shared`.
FROM_SHARED = {"Action", "Config", "Context", "FILLERS", "Page", "Restart", "StoreAnswer", "StoreRequest", "Uptime"}


def imported(path):
    """The names directly under `coordinator` that a file's code mentions, without its tests."""
    code = re.sub(r"//.*", "", path.read_text().split("#[cfg(test)]\nmod tests {")[0])
    depth = len(path.relative_to(COORDINATOR).parts) - (path.name == "mod.rs")
    root = rf"(?:(?<!in )crate::coordinator::|(?<!::)(?:super::){{{depth}}})"
    for match in re.findall(root + r"(\w+|\{[^}]*\})", code):
        yield from re.findall(r"(?<![:\w])\w+", match)


@pytest.mark.parametrize("layer", LAYERS)
def test_a_folder_imports_only_the_layers_below_it(layer):
    allowed = {*LAYERS[: LAYERS.index(layer) + 1], *FROM_SHARED}
    files = [path for path in (COORDINATOR / layer).rglob("*.rs") if path.name != "tests.rs"]
    imports = {(str(path.relative_to(COORDINATOR)), name) for path in files for name in imported(path)}
    assert imports
    assert not {(file, name) for file, name in imports if name not in allowed}
