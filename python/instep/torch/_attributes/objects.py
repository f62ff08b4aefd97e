"""The objects that are saved by their attributes, as one part of the state."""

import contextlib
import json
import sys
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler

from ..._arrays.view import is_distributed
from ..._checks.local import Local
from ..._checks.objects import generator_state
from ..._native import Watch
from ..._state.places import Places
from .._devices.placement import Devices
from .._program.optimizers import is_stock
from .decode import Decoder, missing_object
from .encode import CONTAINERS, SCALARS, Encoder, JoiningEncoder, Saved
from .known import Inventory, Known, Missing

_EVERYTHING = 0
"""The key in `Watch` of all that was last saved. A table's key is its identity."""


class Objects:
    def __init__(
        self,
        owners: Mapping[str, object],
        model: torch.nn.Module,
        parameters: Sequence[torch.Tensor],
        local: Local,
        devices: Devices | None = None,
    ) -> None:
        self.owners = dict(owners)
        self._modules = set(sys.modules)
        state = model.state_dict(keep_vars=True).items()
        tensors = {f"model.{name}": value for name, value in state if isinstance(value, torch.Tensor)}
        tensors |= {str(index): parameter for index, parameter in enumerate(parameters)}
        self._known = Known(tensors, devices or Devices(parameters), local)
        self._known.local_names -= {name for owner in owners.values() for name in _names_of_pytorch(owner)}
        encoder = JoiningEncoder(self._known, self._modules, owners)
        self.at_join = encoder.encode_all(owners).holders
        """By path, the containers and objects that this worker had at `join`."""
        self._own = self._jobs = encoder.inventory
        self.inventory = self._own.to_json()
        """The job's, as it is saved."""
        self.outsiders = {path: self._known.by_path[path] for path in self._own.referred}
        """The code and the objects that a step may use, and that are not saved here."""
        kinds = {type(each) for each in self.at_join.values()}.difference(CONTAINERS)
        self.outsiders |= {kind.__qualname__: kind for kind in kinds}
        self._watch = Watch(ignores_numbers=False)
        self._tables: dict[int, Saved] = {}
        self._last: Saved | None = None

    @staticmethod
    def owners_in(inventory: str) -> list[str]:
        return Inventory(**json.loads(inventory)).owners

    def additions(self) -> list[str]:
        """The owners and attributes that this program has, and the job does not save yet."""
        known = self._known
        attributes = [f"{known.containers[holder]}/{name}" for holder, names in known.added.items() for name in names]
        return sorted({*self.owners, *attributes}.difference(self._jobs.owners))

    def has_new_locals(self) -> bool:
        """Whether the job has saved something that this program declares to be each worker's own."""
        return bool(self._known.retired)

    def first_arrays(self) -> dict[str, Any]:
        """What is now in the places that had an array at `join`. The program may have a name of its own for that."""
        arrays = self.save().arrays if self._jobs.arrays else {}
        return {path: arrays[path] for path in self._jobs.arrays if path in arrays}

    def save(self) -> Saved:
        """Returns the last result again for as long as nothing in it has been assigned."""
        changed = self._watch.changed()
        if self._last is not None and not changed:
            return self._last
        self._refresh_tables(changed)
        # The job may have a scheduler that this program has dropped.
        owners = {name: self._known.by_path[name] for name in self._jobs.owners}
        saved = Encoder(self._known, self._modules, self._tables).encode_all(owners)
        in_tables = sum(len(table.holders) for table in self._tables.values())
        holders = list(saved.holders.values())[in_tables:]
        containers = [each for each in holders if isinstance(each, CONTAINERS)]
        self._watch.put(_EVERYTHING, containers + [vars(each) for each in holders if _has_only_a_dict(each)])
        is_watched = all(
            type(each).__module__ in ("builtins", "collections") or _has_only_a_dict(each) for each in holders
        )
        self._last = saved if is_watched else None
        return saved

    def places(self) -> Places:
        """Everything that is saved, or will be after an amendment. What existed at `join` keeps its path of then."""
        with self.with_additions() if self.additions() else contextlib.nullcontext():
            saved, origins = self.save(), self._known.containers
        holders: Places = {
            (origins[id(it)],) if id(it) in origins else (path, ""): it for path, it in saved.holders.items()
        }
        return {**holders, **{(path,): array for path, array in saved.arrays.items()}}

    def forget(self) -> None:
        """Called after a step, which may also have changed the form of a tensor."""
        self._last = None

    def end_step(self) -> None:
        """From now on, each tensor is encoded by the device that it has here."""
        if self._known.loaded_forms:
            self._known.loaded_forms.clear()
            self._tables.clear()
        self.forget()

    def _refresh_tables(self, changed: Sequence[int]) -> None:
        """A stock optimizer's `state` is large, and holds the same tensors from step to step. It is encoded apart."""
        for path, optimizer in self.at_join.items():
            if not (isinstance(optimizer, torch.optim.Optimizer) and is_stock(optimizer)):
                continue
            state = self.at_join.get(f"{path}/state")
            if state is None or (id(state) in self._tables and id(state) not in changed and optimizer.state is state):
                continue
            self._tables.pop(id(state), None)
            self._watch.put(id(state), [])
            if optimizer.state is state and id(state) in self._known.containers and _is_flat(state):
                self._tables[id(state)] = Encoder(self._known, self._modules).encode_all({f"{path}/state": state})
                self._watch.put(id(state), [state, *state.values()])

    def load(self, inventory: str, texts: Mapping[str, str], arrays: Mapping[str, Any]) -> None:
        self._follow(inventory)
        self._known.retired.clear()
        self._known.loaded_forms.clear()
        self._decode(Decoder(self._known, texts, arrays), texts)

    def undo(self, saved: Saved) -> None:
        """Goes back to an earlier result of `save`, but for the values of its arrays."""
        self._decode(Decoder(self._known, saved.texts, saved.arrays, is_load=False), saved.texts)

    def _decode(self, decoder: Decoder, texts: Mapping[str, str]) -> None:
        for name in *sorted(texts.keys() - self._jobs.owners), *self._jobs.owners:
            decoder.decode_text(name)

    def check_none_is_missing(self) -> None:
        """Raises `StateMismatch` if the loaded state refers to an object that this worker lacks."""
        retired = {id(value) for _, fields in self._known.retired.values() for value in fields.values()}
        for path in *self._jobs.referred, *self._jobs.containers:
            if isinstance(value := self._known.by_path.get(path), Missing) and id(value) not in retired:
                raise missing_object(path)

    @contextlib.contextmanager
    def with_additions(self) -> Iterator[None]:
        """In this block, `save` and `inventory` are as they would be if this worker had been the job's first."""
        jobs, retired, self._known.retired = self.inventory, self._known.retired, {}
        self._follow(self._own.to_json())
        try:
            yield
        finally:
            self._known.retired = retired
            self._follow(jobs)

    def _follow(self, inventory: str) -> None:
        self.inventory, self._jobs = inventory, Inventory(**json.loads(inventory))
        self._known.follow(self._jobs, self._own)
        self._watch, self._tables, self._last = Watch(ignores_numbers=False), {}, None

    def encode(self, trees: Mapping[str, object]) -> Saved:
        """Encodes other values in the same way, such as the results of `state_dict`."""
        return Encoder(self._scratch(), self._modules).encode_all(trees)

    def decode(self, texts: Mapping[str, str], arrays: Mapping[str, Any]) -> dict[str, Any]:
        """Undoes `encode`."""
        decoder = Decoder(self._scratch(), texts, arrays)
        return {name: decoder.decode_text(name) for name in texts}

    def _scratch(self) -> Known:
        return Known({}, self._known.devices, Local(()))


def _names_of_pytorch(owner: object) -> set[str]:
    """`local=` may name a variable of the program that is called like one of these."""
    if isinstance(owner, torch.optim.Optimizer):
        return {"state", "param_groups", "params", "step", "lr", *(owner.defaults if is_stock(owner) else ())}
    return set(vars(owner)) if isinstance(owner, LRScheduler) and is_stock(owner) else set()


def _is_flat(state: dict[Any, Any]) -> bool:
    if not all(isinstance(key, torch.Tensor) and type(entry) is dict for key, entry in state.items()):
        return False
    examples = {type(value): value for entry in state.values() for value in entry.values()}
    return all(kind in (torch.Tensor, *SCALARS) or is_distributed(value) for kind, value in examples.items())


def _has_only_a_dict(holder: object) -> bool:
    """Whether every change to its attributes shows in its `__dict__`."""
    kinds = type(holder).__mro__
    if any(vars(kind).get("__slots__") for kind in kinds) or generator_state(holder) is not None:
        return False
    return any("__dict__" in vars(kind) for kind in kinds)
