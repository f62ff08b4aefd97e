"""Pytrees as gradients and as state. See docs/trainers.md."""

from typing import Any

import jax

from ._replica import Update
from ._step import Op, Step

__all__ = ["TreeState", "result", "submit"]


def submit(step: Step, tree: Any, op: Op = "sample_mean", name: str = "grad") -> None:
    """Submits each leaf, under `name` and its path."""
    step.submit_group({_name(name, path): leaf for path, leaf in jax.tree.leaves_with_path(jax.device_get(tree))}, op)


def result(update: Update, like: Any, name: str = "grad") -> Any:
    """The results of `submit`, in the structure of `like`. They are copies, since JAX may read them after `apply`."""
    return jax.device_put(jax.tree.map_with_path(lambda path, _: update[_name(name, path)].copy(), like))


class TreeState:
    """Any pytree as a job's state, such as one with dataclasses. `apply` replaces `tree`."""

    def __init__(self, tree: Any) -> None:
        leaves, self._structure = jax.tree.flatten_with_path(tree)
        self._names = [jax.tree_util.keystr(path) for path, _ in leaves]
        self._leaves: dict[str, Any] = {}
        self.tree = tree

    @property
    def tree(self) -> Any:
        return self._structure.unflatten(self._leaves[name] for name in self._names)

    @tree.setter
    def tree(self, tree: Any) -> None:
        self._leaves.update(zip(self._names, self._structure.flatten_up_to(tree), strict=True))

    def state_dict(self) -> dict[str, Any]:
        return self._leaves

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._leaves.update(state)


def _name(name: str, path: Any) -> str:
    return f"{name}/{jax.tree_util.keystr(path)}"
