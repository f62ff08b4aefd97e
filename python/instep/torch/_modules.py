"""A model's modules and tensors. To list those of a deep model takes milliseconds, so the lists are kept."""

import torch

from .._native import Watch


class ModuleTree:
    def __init__(self, model: torch.nn.Module) -> None:
        self.model = model
        self._watch = Watch(ignores_numbers=False)
        self._read()

    def current(self) -> "ModuleTree":
        """Lists everything again if a module, a parameter or a buffer has been added, removed or replaced."""
        if not self._is_watched or self._watch.changed():
            self._read()
        return self

    def _read(self) -> None:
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
        tables = [table for it in self.modules.values() for table in (it._modules, it._parameters, it._buffers)]
        # A scripted module keeps its tables in native code.
        self._is_watched = all(isinstance(table, dict) for table in tables)
        self._watch.put(0, tables if self._is_watched else [])
