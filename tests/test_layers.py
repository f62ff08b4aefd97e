"""The walls between folders that ARCHITECTURE.md describes, and that no compiler holds."""

import ast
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
    "was_asked_to_stop": "membership",
    "steps_to_keep": "durability",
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


PACKAGE = Path(__file__).parents[1] / "python/instep"
# Each may import those before it, and those in its own line. A name that ends in a slash stands for the loose files.
PYTHON_LAYERS = [
    ["_errors", "_native"],
    ["_process"],
    ["_arrays"],
    ["_state"],
    ["_checks"],
    ["_sampling"],
    ["/"],
    ["torch/_adamw"],
    ["torch/_program"],
    ["torch/_devices"],
    ["torch/_groups"],
    ["torch/_sampling"],
    ["torch/_attributes"],
    ["torch/_state", "torch/_format_4"],
    ["torch/_checks"],
    ["torch/_update"],
    ["torch/_gradients"],
    ["torch/", "torch/_diloco"],
    ["data"],
    ["_trainers"],
    ["lightning"],
    ["transformers"],
    ["standin"],
]
LEVELS = {name: level for level, names in enumerate(PYTHON_LAYERS) for name in names}


def layer_of(parts):
    """The layer of a module, or of a name in one. A folder that is not listed above raises."""
    depth = 2 if parts[0] == "torch" else 1
    name = "/".join(parts[:depth])
    if name == "torch" or not (name in LEVELS or (PACKAGE / name).is_dir()):
        return "torch/" if depth == 2 else "/"
    return name


def python_imports(path):
    """What a file imports from the package, also inside functions, as paths below `instep`."""
    own = ("instep", *path.relative_to(PACKAGE).with_suffix("").parts)
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.ImportFrom):
            module = (*(own[: -node.level] if node.level else ()), *(node.module.split(".") if node.module else ()))
            if module[0] == "instep":
                yield from ((*module[1:], alias.name) for alias in node.names)


def test_a_python_folder_imports_only_the_layers_below_it():
    imports = {(path.relative_to(PACKAGE), target) for path in PACKAGE.rglob("*.py") for target in python_imports(path)}
    assert (Path("torch/_job.py"), ("_errors", "UsageError")) in imports
    assert not {
        (str(file), ".".join(target))
        for file, target in imports
        if LEVELS[layer_of(target)] > LEVELS[layer_of(file.with_suffix("").parts)]
    }


def test_the_architecture_names_each_python_folder():
    text = (PACKAGE.parents[1] / "ARCHITECTURE.md").read_text()
    assert not [name for name in LEVELS if not name.endswith("/") and f"`{name}`" not in text]
