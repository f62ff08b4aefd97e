"""Makes what a step does to a container or a tensor in a module's extra state a part of that step, as for a buffer.

Nothing shows whether a later step reads such a value, so it is saved. The members must agree on it. One of them sends
it with the step, and a worker that lacks it gets it by `set_extra_state`, as does one whose attempt is refused. The
state holds copies meanwhile. This applies to the modules of `_extra_states.py`, which deals with their own numbers.
"""

import contextlib
import copy
import hashlib
import json
from collections import Counter, OrderedDict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import torch

from .._errors import Refused, changed_state
from .._native import Handle
from .._places import Places, places
from .._replica import Update
from .._step import Step
from .._tensors import Layout
from .._ties import as_paths, groups_in
from ._amendments import Amendment, refilled
from ._attributes import Objects
from ._leftovers import Leftovers
from ._plain import original_of
from ._references import (
    Outline,
    Swaps,
    Ways,
    bytes_of,
    keeping_references,
    merged,
    outline,
    size_of,
    swap,
    ways_between,
)
from ._trees import leaves
from ._wire import EDITS

_KEY, _TIES = "extra_state_edits", "extra_state_ties"
_DIGESTS, _LENGTHS = 1 << 62, 1 << 40


class _Values:
    """The modules' extra states at one time, by their paths."""

    def __init__(self, trees: dict[str, Any]) -> None:
        self.arrays = {id(it): it for it in _arrays_in(trees)}
        self.copies = {key: _copy_of(it) for key, it in self.arrays.items()}
        self.trees = copy.deepcopy(trees, dict(self.copies))
        self.digests = {path: _digests(tree) for path, tree in trees.items()}


class ExtraStateEdits:
    def __init__(
        self, modules: Mapping[str, torch.nn.Module], leftovers: Leftovers, own: "ExtraStateEdits | None"
    ) -> None:
        """`own` is that of a worker's own model, if these modules are its outer copy."""
        self.modules = dict(modules)
        self._hidden = leftovers.hidden
        self._is_outer = own is not None
        self.of_the_job = self
        if own is not None:
            own.of_the_job = self
        self._saved_ways: dict[str, Ways] = {}
        """How the job's steps have changed each module. A process that has taken none of them needs that."""
        self._saved_ties: list[list[list[str]]] = []
        """The places of each object that had several after the last change. A snapshot yields one for each place."""
        self._ways: dict[str, Ways] = {}
        self._outlines: dict[str, Outline] = {}
        """The modules as the step has found them. It is empty between steps."""
        self._pinned: set[int] | None = None
        """The arrays of which the state can't hold a copy."""
        self._tried: set[tuple[str, str]] = set()
        """The items that `set_extra_state` has been seen to set."""
        self.remember()

    def remember(self) -> None:
        """Takes the present values for those with which the next step begins."""
        self._kept, self._outlines, self._pinned = _Values(self._read()), {}, None
        self._expected = self._kept.digests

    def _read(self) -> dict[str, Any]:
        if not self.modules:
            return {}
        with self._hidden():
            return {path: module.get_extra_state() for path, module in self.modules.items()}

    def _read_digests(self) -> dict[str, dict[str, str]]:
        return {path: _digests(tree) for path, tree in self._read().items()}

    def _outline(self, path: str) -> Outline:
        items = (it for _, it in leaves("", self._kept.trees[path]))
        size = sum(size_of(it) if _is_array(it) else len(it) if isinstance(it, bytes) else 1 for it in items)
        return outline(original_of(self.modules[path]), size)

    def name_of(self, path: str, keys: str = "") -> str:
        return (path or type(self.modules[path]).__name__) + keys.replace("/", ".")

    def begin_step(self) -> None:
        self.reset()
        self._outlines = {path: self._outline(path) for path in self.modules}

    def end_step(self) -> list[str]:
        """Returns the paths of the modules that the step has changed. Any further change is an error."""
        if self._outlines:
            self._note_ways()
            self._outlines, self._expected = {}, self._read_digests()
        return [path for path, digests in self._expected.items() if digests != self._kept.digests[path]]

    def _note_ways(self) -> None:
        for path, before in () if self._is_outer else self._outlines.items():
            self._ways[path] = merged(self._ways.get(path, {}), ways_between(before, self._outline(path)))

    def begin_loop(self) -> None:
        """If a `break` has gone unnoticed, nothing shows whether a change was made before it or after it."""
        self._outlines = {}
        self.check_between_steps()

    def check_between_steps(self) -> None:
        for path, digests in () if self._outlines else self._read_digests().items():
            if odd := digests.items() ^ self._expected[path].items():
                raise changed_state(
                    f"the extra state {self.name_of(path, min(odd)[0])} was changed outside a step, where a restart "
                    "would lose that\nhint: change it before advance() or commit(), or in on_apply=. To evaluate, use "
                    "`with job.evaluation():`, which puts it back"
                )

    def reset(self) -> None:
        """Undoes the changes of a step that has not been applied."""
        if self._outlines or self._expected is not self._kept.digests:
            self._write(self._kept.trees)
            self._expected = self._kept.digests

    @contextlib.contextmanager
    def restored(self) -> Iterator[None]:
        """Puts the values back as they were when the block began."""
        values, is_in_step = _Values(self._read()), bool(self._outlines)
        self._outlines = self._outlines or {path: self._outline(path) for path in self.modules}
        kept = self._kept
        try:
            yield
        finally:
            self._note_ways()
            # The worker may have caught up meanwhile.
            self._write((values if self._kept is kept else self._kept).trees)
            if not is_in_step:
                self._outlines = {}

    def _write(self, trees: Mapping[str, Any]) -> None:
        now = self._read_digests()
        if differing := {path: tree for path, tree in trees.items() if _digests(tree) != now[path]}:
            with self._hidden(), self.loading(differing, {_entry_of(path): it for path, it in trees.items()}):
                for path, tree in _Values(differing).trees.items():
                    self.modules[path].set_extra_state(tree)

    @contextlib.contextmanager
    def loading(self, changed: Container[str], source: Mapping[str, Any]) -> Iterator[None]:
        """For a block that calls `set_extra_state`.

        Args:
            changed: Those modules of whose change the job can't know.
            source: What the block loads, with the keys of the model's `state_dict`.
        """
        self._note_ways()
        saved = self.of_the_job._saved_ways
        paths = [] if self._is_outer else list(self.modules)
        edited = [path for path in paths if path in saved or path in changed]
        with self._tying(edited, source), contextlib.ExitStack() as stack:
            for path in paths:
                ways = merged(saved.get(path, {}), self._ways.get(path, {})) if path in edited else {}
                stack.enter_context(keeping_references(original_of(self.modules[path]), ways))
            yield
        self._outlines = {path: self._outline(path) for path in self._outlines}

    @contextlib.contextmanager
    def _tying(self, edited: list[str], source: Mapping[str, Any]) -> Iterator[None]:
        """Where the source has one object in several places, so will the modules, even if the block copies each."""
        names = map(_entry_of, self.modules if edited else ())
        groups = groups_in(places({name: source.get(name) for name in names}), {})
        olds = {id(it): it for it in self._places().values()} if groups else {}
        yield
        found, swaps = self._places() if groups else {}, Swaps()
        for paths in groups:
            # The program may have its own name for an old one.
            tied = sorted((found[path] for path in paths if path in found), key=lambda it: id(it) not in olds)
            others = (it for it in tied if it is not tied[0] and id(it) not in olds)
            swaps |= {id(it): (it, tied[0]) for it in others if _digests(it) == _digests(tied[0])}
        for path in edited:
            swap(original_of(self.modules[path]), swaps)

    def _places(self) -> Places:
        return places({_entry_of(path): tree for path, tree in self._read().items()})

    def unapplied(self) -> list[str]:
        """The paths of the modules that the present step has changed so far."""
        return [path for path, digests in self._read_digests().items() if digests != self._kept.digests[path]]

    def hand_over(self, paths: Iterable[str]) -> None:
        """Repeats the changes of a worker's local steps on the outer copy."""
        self.of_the_job._ways = self._ways
        self.of_the_job._write({path: self._kept.trees[path] for path in paths})

    def unshared(self, state: dict[str, Any]) -> dict[str, Any]:
        """A model's `state_dict` for the other model of a DiLoCo worker, with copies of what the loop changes."""
        names = map(_entry_of, self.of_the_job._saved_ways)
        state.update(_Values({name: state[name] for name in names if name in state}).trees)
        return state

    def digest(self) -> int:
        """Of the values that the step has left."""
        text = json.dumps(self._expected, sort_keys=True)
        return int(hashlib.blake2b(text.encode()).hexdigest(), 16) % _DIGESTS

    def pack(self, paths: list[str], objects: Objects) -> Any:
        saved = objects.encode({f"model.{path}": tree for path, tree in self._read().items() if path in paths})
        ties = groups_in(self._places(), {})
        records = {"ways": {path: self._ways.get(path, {}) for path in paths}, "ties": ties}
        return Amendment("", {}, saved.texts, records, saved.arrays).pack()

    def check_can_be_set(self, changed: list[str]) -> None:
        """Undoes and repeats the first change to each item, as a refused attempt and a replay will have to."""
        before, after = self._kept.digests, self._expected
        items = {(path, keys) for path in changed for keys, _ in before[path].items() ^ after[path].items()}
        if untried := items - self._tried:
            for values in self._kept, _Values(self._read()):
                self._write(values.trees)
                wanted, now = values.digests, self._read_digests()
                if odd := [(path, keys) for path, keys in untried if now[path].get(keys) != wanted[path].get(keys)]:
                    raise changed_state(
                        f"the step has changed the extra state {self.name_of(*min(odd))}, and "
                        "set_extra_state() can't undo or repeat that\nhint: make it restore exactly what "
                        "get_extra_state() returned. If every step sets the item before using it, leave it out"
                    )
            self._tried |= untried

    def check_pinned(self, changed: list[str]) -> None:
        kept = self._kept
        if changed and any(bytes_of(kept.arrays[key]) != bytes_of(kept.copies[key]) for key in self._pinned or ()):
            raise changed_state(
                f"the step has written to an array in the extra state of {self.name_of(changed[0])} that shares its "
                "memory with another part of the state\nhint: return a copy of it from get_extra_state()"
            )

    def apply(self, update: Update, objects: Objects, modules: Mapping[str, torch.nn.Module]) -> None:
        """`modules` has all with extra state, since the program may have been compiled when it took the step."""
        trees = dict(self._kept.trees)
        if EDITS in update:
            edits = Amendment.unpack(update[EDITS])
            sent = objects.decode(edits.extras, edits.arrays)
            self._saved_ties = edits.records["ties"]
            for path, ways in edits.records["ways"].items():
                self._saved_ways[path] = merged(self._saved_ways.get(path, {}), ways)
                trees[path] = sent[f"model.{path}"]
        for path in trees.keys() - self.modules.keys():
            modules[path].set_extra_state(trees.pop(path))
        self._write(trees)
        self._outlines, self._expected = {}, self._kept.digests

    def state_dict(self, read: Callable[[], dict[str, Any]]) -> dict[str, Any]:
        """The state that `read` returns, with copies in place of the modules' own arrays and containers."""
        if not self.modules:
            return read() | self._state_entries()
        kept = self._kept
        if self._pinned is None:
            self._pinned = _sharing_memory(kept.arrays, read()) if kept.arrays else set()
        arrays = {id(it): kept.arrays[key] if key in self._pinned else it for key, it in kept.copies.items()}
        with contextlib.ExitStack() as stack:
            for path, tree in copy.deepcopy(kept.trees, arrays).items():
                stack.enter_context(_returning(self.modules[path], tree))
            return read() | self._state_entries()

    def _state_entries(self) -> dict[str, Any]:
        entries = {_KEY: dict(sorted(self._saved_ways.items())), _TIES: self._saved_ties}
        return {key: copy.deepcopy(it) for key, it in entries.items() if it}

    def load_state_dict(self, state: dict[str, Any], load: Callable[[dict[str, Any]], None]) -> None:
        """The state was read into the copies. A module that no loop has changed gets its own arrays back."""
        self._saved_ways = {path: merged(ways, {}) for path, ways in state.get(_KEY, {}).items()}
        self._saved_ties = copy.deepcopy(state.get(_TIES, []))
        changed, kept = {*self.unapplied(), *self._saved_ways}, self._kept
        arrays = {id(it): it for it in _arrays_in(state["model"])} if self.modules else {}
        unchanged = {id(it) for it in _arrays_in([it for path, it in kept.trees.items() if path not in changed])}
        for key, copied in kept.copies.items():
            if id(copied) in arrays and id(copied) in unchanged:
                arrays[id(copied)] = refilled(kept.arrays[key], copied)
        if self.modules:
            state = state | {"model": _tied_copy(state["model"], self._saved_ties, arrays)}
        with self.loading(changed, state["model"] if self.modules else {}):
            load(state)
        self.remember()


class Submission:
    """Sends one attempt's changes. After Ctrl-C or a timeout, `submit` may be called again."""

    def __init__(self, step: Step, edits: ExtraStateEdits, objects: Objects) -> None:
        self._step, self._edits, self._objects = step, edits, objects
        self._is_done = not edits.modules
        self._any: Handle[Any] | None = None
        self._digests: Handle[Any] | None = None
        self._payload = np.empty(0, np.int64)

    def submit(self) -> None:
        if not self._is_done:
            with contextlib.suppress(Refused):
                self._submit(self._edits.end_step())
            self._is_done = True

    def _submit(self, changed: list[str]) -> None:
        step, edits = self._step, self._edits
        if self._any is None:
            edits.check_pinned(changed)
            edits.check_can_be_set(changed)
            self._any = step.submit(f"{EDITS}/any", np.array([len(changed), len(step.samples)]), "max")
        is_any_changed, has_any_samples = self._any.wait()
        if not is_any_changed:
            return
        # The lowest rank sends. Idle members have no say, unless all are idle.
        priority = len(step.membership.members) - step.membership.rank
        if self._digests is None:
            row = [0, -_DIGESTS, 0]
            if step.samples or not has_any_samples:
                self._payload = edits.pack(changed, self._objects)
                row = [edits.digest(), -edits.digest(), priority * _LENGTHS + len(self._payload)]
            self._digests = step.submit(f"{EDITS}/digests", np.array(row, np.int64), "max")
        highest, minus_lowest, sender = self._digests.wait().tolist()
        if highest != -minus_lowest:
            raise changed_state(
                f"the members have given the extra state of {edits.name_of(min(changed or edits.modules))} different "
                f"values in step {step.number}, and the job can save only one\nhint: make it a buffer, which is "
                "averaged. If every step sets it before using it, leave it out of get_extra_state()"
            )
        chosen, length = divmod(sender, _LENGTHS)
        step.submit(EDITS, self._payload if priority == chosen else np.zeros(length, np.int64), "sum")


@contextlib.contextmanager
def _returning(module: torch.nn.Module, tree: object) -> Iterator[None]:
    before = vars(module).get("get_extra_state")
    vars(module)["get_extra_state"] = lambda: tree
    try:
        yield
    finally:
        vars(module)["get_extra_state"] = before
        if before is None:
            del vars(module)["get_extra_state"]


def _entry_of(path: str) -> str:
    """The key of a module's extra state in the model's `state_dict`."""
    return f"{path}._extra_state".removeprefix(".")


def _tied_copy(state: dict[str, Any], ties: list[list[list[str]]], arrays: dict[int, Any]) -> dict[str, Any]:
    """A copy with one object for each group of places, unless `on_apply` has made them differ since."""
    found, made = places(state) if ties else {}, dict(arrays)
    groups = [[found[path] for path in as_paths(paths) if path in found] for paths in ties]
    # A container is copied after those in it.
    for first, *others in sorted(filter(None, groups), key=lambda group: len(_digests(group[0]))):
        same = [it for it in others if _digests(it) == _digests(first) and _spans(it) == _spans(first)]
        made |= {id(it): copy.deepcopy(first, made) for it in same}
    return copy.deepcopy(state, made)


def _sharing_memory(arrays: Mapping[int, Any], state: dict[str, Any]) -> set[int]:
    """The keys of those that overlap another array of the state. The state records that, so it can't hold a copy."""
    spans = Counter(map(_span, _arrays_in(state)))
    in_modules = [it for name, it in state["model"].items() if name.endswith("_extra_state")]
    own = Counter(map(_span, arrays.values()))
    shared = set(spans - Counter(map(_span, _arrays_in(in_modules)))) | {it for it in own if own[it] > 1}
    reach = "", 0, 0
    for span in sorted(spans):
        if span[0] == reach[0] and span[1] < reach[2]:
            shared |= {span, reach}
        if span[0] != reach[0] or span[2] > reach[2]:
            reach = span
    return {key for key, it in arrays.items() if _span(it) in shared or _is_expanded(it)}


def _span(array: Any) -> tuple[str, int, int]:
    if not size_of(array) or getattr(array, "layout", torch.strided) != torch.strided:
        return "", 0, 0
    layout = Layout.of(array)
    return str(layout.device), layout.start, layout.end


def _spans(tree: object) -> list[tuple[str, int, int]]:
    return sorted(map(_span, _arrays_in(tree)))


def _is_expanded(array: Any) -> bool:
    _, start, end = _span(array)
    return bool(0 < end - start < size_of(array) * array.itemsize)


def _is_array(value: object) -> bool:
    return isinstance(value, torch.Tensor | np.ndarray)


def _arrays_in(tree: object) -> list[Any]:
    return [leaf for _, leaf in leaves("", tree) if _is_array(leaf)]


def _copy_of(array: Any) -> Any:
    if not isinstance(array, torch.Tensor):
        return array.copy(order="K")
    if type(array) is torch.nn.Parameter:
        return torch.nn.Parameter(array.detach().clone(), array.requires_grad)
    return array.detach().clone()


def _digests(tree: Any, keys: str = "") -> dict[str, str]:
    """A text for each leaf and each container, which is the same in every process."""
    if _is_array(tree):
        return {keys: f"{tree.dtype}{list(tree.shape)}{hashlib.blake2b(bytes_of(tree)).hexdigest()}"}
    if not isinstance(tree, dict | list | tuple):
        return {keys: repr(tree)}
    items = tree.items() if isinstance(tree, dict) else enumerate(tree)
    # As elsewhere in the state, only this kind of dict keeps its order.
    order = repr([str(key) for key in tree]) if isinstance(tree, OrderedDict) and not hasattr(tree, "_metadata") else ""
    return {keys: order} | {name: text for key, it in items for name, text in _digests(it, f"{keys}/{key}").items()}
