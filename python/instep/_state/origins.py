"""Which arrays of a state are still the ones that the program gave to `join`.

The program may refer to those by names of its own, so a load must leave them their memory. That is in doubt when two
entries share memory in the worker that loads and not in the job, as an average of the weights does that began as the
weights themselves. It is also in doubt in the reverse case. So the state records which entries `apply` has never
replaced.
"""

import json
from collections.abc import Callable
from typing import Any

from .._arrays.tensors import Layout
from .places import Path, Places, is_array, is_same_entry


class Origins:
    def __init__(self, at_join: Places, *, follows_apply: bool) -> None:
        self._at_join = {path: Layout.of(value) for path, value in at_join.items() if is_array(value)}
        self._set_kept(set(self._at_join) if follows_apply else set())

    def _set_kept(self, paths: set[Path]) -> None:
        self._kept = paths
        self.kept_json = json.dumps(sorted(paths)) if paths else ""
        """The entries that the job began with, and that `apply` has never replaced."""

    def load(self, saved: list[list[str]]) -> None:
        """Takes over what the job's state records."""
        self._set_kept(set(map(tuple, saved)))

    def priority(self, path: Path, old: Any) -> int:
        """Of two entries that want the same memory, the one with the higher number keeps it."""
        # A worker that goes back to an earlier state may have replaced an entry that the state has kept.
        is_where_it_began = is_array(old) and Layout.of(old) == self._at_join.get(path)
        return 2 * (path in self._kept) + is_where_it_began

    def is_kept(self, path: Path) -> bool:
        return path in self._kept

    def begin_step(self, before: Places) -> Callable[[Places], set[Path]]:
        """Returns what to call with the places after `apply`. That gives the entries whose first value it has replaced.

        Nothing that the loop does counts, since it may differ among workers.
        """
        # They are held meanwhile, so that no new array can get one of their addresses.
        arrays = {path: before[path] for path in self._kept if path in before}
        # A detached tensor keeps its memory even if its `data` is replaced.
        memory = {path: array.detach() if hasattr(array, "detach") else array for path, array in arrays.items()}

        def end_step(after: Places) -> set[Path]:
            kept = {path for path, old in memory.items() if is_same_entry(old, after.get(path))}
            if kept != self._kept:
                self._set_kept(kept)
            return {path for path in arrays.keys() - kept if after.get(path) is not arrays[path]}

        return end_step
