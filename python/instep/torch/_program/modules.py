"""A model's modules and tensors. To list those of a deep model takes milliseconds, so the lists are kept."""

import copy
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

import torch

from ..._arrays.view import is_distributed
from ..._native import Watch, hash_of_layouts, version_of_dicts


class ModuleTree:
    _state: dict[str, Any] | None
    _saves_plainly: bool
    _tables: list[Any]
    _version: int | None

    def __init__(self, model: torch.nn.Module, reshard: Callable[[], None] | None = None) -> None:
        """While FSDP has gathered a module, that has other parameters. `reshard` gives it back its own."""
        self.model = model
        self._reshard = reshard
        self._watch = Watch(ignores_numbers=False)
        self._read()

    def current(self) -> "ModuleTree":
        """Lists everything again if a module, a parameter or a buffer has been added, removed or replaced."""
        if self._reshard is not None:
            self._reshard()
        version = version_of_dicts(self._tables)
        if not self._is_watched or ((version is None or version != self._version) and self._watch.changed()):
            self._read()
        else:
            self._version = version
        return self

    def state_dict(self) -> dict[str, Any]:
        """The model's, with `keep_vars=True`. Unless a module has its own way to save itself, it is kept too.

        So it must not be changed.
        """
        self.current()
        if self._state is None or not self._saves_plainly:
            self._state = self.model.state_dict(keep_vars=True)
        return self._state

    def _read(self) -> None:
        self._state = None
        self.modules = dict(self.model.named_modules())
        self.parameters = dict(self.model.named_parameters())
        self.saved_buffers = {
            f"{path}.{name}".lstrip("."): buffer
            for path, module in self.modules.items()
            for name, buffer in module._buffers.items()
            if buffer is not None and name not in module._non_persistent_buffers_set
        }
        self.saved_names = self.saved_buffers.keys() | {
            f"{path}.{name}".lstrip(".")
            for path, module in self.modules.items()
            for name, parameter in module._parameters.items()
            if parameter is not None
        }
        self.with_extra_state = {
            path: module
            for path, module in self.modules.items()
            if type(module).get_extra_state is not torch.nn.Module.get_extra_state
        }
        hooks = [table for it in self.modules.values() for table in (it._state_dict_hooks, it._state_dict_pre_hooks)]
        self._saves_plainly = not (
            any(not _only_reshards(hook) for table in hooks for hook in table.values())
            or self.with_extra_state
            or any(map(_saves_itself, self.modules.values()))
        )
        tables = [table for it in self.modules.values() for table in (it._modules, it._parameters, it._buffers)]
        # A scripted module keeps its tables in native code.
        self._is_watched = all(isinstance(table, dict) for table in tables)
        self._tables = [*tables, *hooks] if self._is_watched else []
        self._version = version_of_dicts(self._tables)
        self._watch.put(0, self._tables)


class Detached:
    """Detaches the tensors of a `state_dict`, and does so again only when one of them lies elsewhere."""

    def __init__(self) -> None:
        self._state: dict[str, Any] = {}

    def of(self, state: dict[str, Any]) -> dict[str, Any]:
        layouts = hash_of_layouts(dict.values(state))
        if layouts is None or layouts != hash_of_layouts(dict.values(self._state)) or list(state) != list(self._state):
            # A `DTensor` is only ever read and written through its local part, which autograd doesn't know.
            tensors = {
                name: it for name, it in state.items() if isinstance(it, torch.Tensor) and not is_distributed(it)
            }
            detached = {name: tensor.detach() for name, tensor in tensors.items()}
            self._state = updated(state, detached)
        return _copied(self._state)


def updated(state: dict[str, Any], entries: dict[str, Any]) -> dict[str, Any]:
    """A copy of a `state_dict`, with its class and attributes."""
    copied = _copied(state)
    copied.update(entries)
    return copied


def _copied(state: dict[str, Any]) -> dict[str, Any]:
    """`copy.copy` would run bytecode for each item of an `OrderedDict`."""
    if type(state) is not OrderedDict:
        return copy.copy(state)
    copied = state.copy()
    vars(copied).update(vars(state))
    return copied


def _only_reshards(hook: object) -> bool:
    return str(getattr(hook, "__module__", "")).startswith("torch.distributed.fsdp.")


def _saves_itself(module: torch.nn.Module) -> bool:
    methods = {name: getattr(getattr(module, name), "__func__", None) for name in ("state_dict", "_save_to_state_dict")}
    return any(method is not getattr(torch.nn.Module, name) for name, method in methods.items())
