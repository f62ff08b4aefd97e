"""Lets a loop set the numbers that a module's `get_extra_state` returns, where 0.2.0 did.

That is under `local_steps=`, and in a module with a compiled one inside. The state keeps the job's values. The loop's
are not saved, so `Leftovers` watches them like any other attribute.
"""

import contextlib
from collections.abc import Callable, Container, Iterator, Sequence
from typing import Any

import torch

from ._trees import leaves


class ExtraStates:
    def __init__(self, modules: Sequence[torch.nn.Module], plain_types: Container[type]) -> None:
        self.modules = modules
        self._plain_types = plain_types
        self._jobs = list(map(self._numbers, modules))
        self._is_swapped = False

    def _numbers(self, module: torch.nn.Module) -> dict[str, Any]:
        values = vars(module).items()
        return {name: it for name, it in values if (type(it) in self._plain_types or it is None) and name != "training"}

    @contextlib.contextmanager
    def as_the_job(self, note_change: Callable[[torch.nn.Module, dict[str, Any]], None]) -> Iterator[None]:
        """The modules have the job's numbers in this block, and what it changes becomes the job's."""
        if self._is_swapped:
            yield
            return
        loops = list(map(self._swap_in, self.modules, self._jobs))
        befores, self._is_swapped = list(map(self._numbers, self.modules)), True
        try:
            yield
        finally:
            self._is_swapped = False
            for module, jobs, own, before in zip(self.modules, self._jobs, loops, befores, strict=True):
                after = self._numbers(module)
                changed = dict(after.items() - before.items())
                for name in before.keys() - after.keys():
                    jobs.pop(name, None)
                jobs.update(changed)
                note_change(module, changed)
                vars(module).update({name: own[name] for name in own if name in after and name not in changed})

    def _swap_in(self, module: torch.nn.Module, jobs: dict[str, Any]) -> dict[str, Any]:
        """Returns the loop's values of the attributes that the extra state depends on."""
        own = {}
        for name, value in self._numbers(module).items():
            if value is not jobs.get(name, value):
                with_the_loops = _plain_leaves(module)
                vars(module)[name] = jobs[name]
                if _plain_leaves(module) == with_the_loops:
                    vars(module)[name] = value
                else:
                    own[name] = value
        return own


def _plain_leaves(module: torch.nn.Module) -> str:
    return repr([each for each in leaves("", module.get_extra_state()) if not isinstance(each[1], torch.Tensor)])
