"""The walls between the coordinator's folders that ARCHITECTURE.md describes, and that the compiler can't hold."""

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
# The one layer that may write each field of `Context`. Only the coordinator's root writes those that are not listed.
WRITERS = {
    "committed": "durability",
    "config.store": "durability",
    "last_fence": "recovery",
    "has_seen_job_led": "election",
    "has_lost_track": "election",
    "has_seen_stop": "membership",
}
# Any part returns its decisions through these.
OUTPUTS = {"out", "restart"}
MUTATORS = "as_mut|clear|clone_from|extend|get_or_insert|insert|pop|push|push_back|replace|retain|take|take_if"


def files_of(layer):
    return [path for path in (COORDINATOR / layer).rglob("*.rs") if path.name != "tests.rs"]


def code_of(path):
    """A file's text without its comments and its tests."""
    return re.sub(r"//.*", "", path.read_text().split("#[cfg(test)]\nmod tests {")[0])


def written(code):
    """The places, such as `cx.job.agreed`, that the code assigns, borrows mutably or changes as a collection."""
    place = r"\w+(?:\.\w+)+"
    tuples = " ".join(re.findall(r"\(([\w., ]+)\) =\s", code))
    patterns = [rf"({place}) [-+|&]?=\s", rf"&mut ({place})(?![\w.(])", rf"({place})\.(?:{MUTATORS})\("]
    return {*re.findall(place, tuples), *(found for pattern in patterns for found in re.findall(pattern, code))}


def imported(path):
    """The names directly under `coordinator` that a file's code mentions."""
    code = code_of(path)
    depth = len(path.relative_to(COORDINATOR).parts) - (path.name == "mod.rs")
    root = rf"(?:(?<!in )crate::coordinator::|(?<!::)(?:super::){{{depth}}})"
    for match in re.findall(root + r"(\w+|\{[^}]*\})", code):
        yield from re.findall(r"(?<![:\w])\w+", match)


@pytest.mark.parametrize("layer", LAYERS)
def test_a_folder_imports_only_the_layers_below_it(layer):
    allowed = {*LAYERS[: LAYERS.index(layer) + 1], *FROM_SHARED}
    imports = {(str(path.relative_to(COORDINATOR)), name) for path in files_of(layer) for name in imported(path)}
    assert imports
    assert not {(file, name) for file, name in imports if name not in allowed}


def test_each_field_of_the_context_is_written_by_one_layer():
    places = {(place, layer) for layer in LAYERS for path in files_of(layer) for place in written(code_of(path))}
    fields = {(place.removeprefix("cx."), layer) for place, layer in places if place.startswith("cx.")}
    assert {(field, layer) for field, layer in fields if field not in OUTPUTS} == set(WRITERS.items())


def test_those_who_hold_the_parts_write_no_field_of_theirs():
    places = {place for path in [*files_of("leader"), *COORDINATOR.glob("*.rs")] for place in written(code_of(path))}
    assert "self.role" in places
    assert not {place for place in places if re.match(r"self\.(?!cx\.)\w+\.|leader\.|recovery\.", place)}


def test_only_the_piece_map_asks_who_has_a_writers_disk():
    askers = {path.name for layer in LAYERS[1:] for path in files_of(layer) if ".on_disk_of(" in code_of(path)}
    assert askers == {"piece_map.rs"}
