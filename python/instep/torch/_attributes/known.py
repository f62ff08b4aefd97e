"""The objects that existed at `join`, under paths that are the same in every process."""

import json
from collections.abc import Mapping
from dataclasses import asdict, dataclass, field
from typing import Any, NamedTuple

import torch
from torch.optim import lr_scheduler

from ..._checks.local import Local
from ..._checks.objects import attributes_of
from .._devices.placement import Devices

_CALLS = "step", "state_dict", "load_state_dict"
HOOK_TABLES = [f"_optimizer_{call}_{when}_hooks" for call in _CALLS for when in ("pre", "post")]
_PYTORCHS_OWN = {"step", "_opt_called", "_zero_grad_profile_name", "_warned_capturable_if_run_uncaptured", *HOOK_TABLES}


@dataclass
class Inventory:
    """What a worker had at `join`. The job saves its first worker's, so that all workers encode alike."""

    owners: list[str] = field(default_factory=list)
    referred: list[str] = field(default_factory=list)
    """The objects that are saved as a reference."""
    containers: list[str] = field(default_factory=list)
    """The containers and objects that a load refills."""
    arrays: list[str] = field(default_factory=list)
    """The arrays, other than those in an optimizer's `state`."""
    attributes: dict[str, list[str]] = field(default_factory=dict)
    """For each of the containers that has attributes, their names."""

    def to_json(self) -> str:
        return json.dumps(asdict(self))


class Form(NamedTuple):
    """The parts of a tensor's encoding that depend on its device."""

    is_with_model: bool
    is_flat: bool


class Missing:
    """Stands in for an object that the job had at `join`, and this worker did not."""


class Known:
    def __init__(self, tensors: Mapping[str, torch.Tensor], devices: Devices, local: Local) -> None:
        """`tensors` are the model's. Of several names for one, the last is used."""
        self.devices = devices
        self.device = devices.of_parameters[0]
        self.loaded_forms: dict[str, Form] = {}
        """By path. A snapshot from another kind of machine must be encoded as it was saved, until the next step."""
        self.local_names = set(local.names)
        self.local_ids = local.ids
        self.by_path: dict[str, Any] = dict(tensors)
        self._tensor_names = {id(tensor): name for name, tensor in tensors.items()}
        self.referred = dict(self._tensor_names)
        self.containers: dict[int, str] = {}
        self.arrays: set[str] = set()
        self.added: dict[int, set[str]] = {}
        """By holder, the attributes that this program has added, and the job does not save yet."""
        self.retired: dict[int, tuple[object, dict[str, Any]]] = {}
        """By holder, the job's values under names that this program has made local. They are saved unchanged."""

    def follow(self, jobs: Inventory, own: Inventory) -> None:
        """Makes the job's inventory decide how each object is encoded."""
        for path in jobs.referred:
            self.by_path.setdefault(path, Missing())
        self.referred = self._tensor_names | {id(self.by_path[path]): path for path in jobs.referred}
        self.containers = {id(self.by_path[path]): path for path in jobs.containers if path in self.by_path}
        self.arrays = set(jobs.arrays)
        self.added = {
            address: added
            for address, path in self.containers.items()
            if (added := set(own.attributes.get(path, ())).difference(jobs.attributes.get(path, ())))
        }

    def is_local(self, name: object, value: object) -> bool:
        return (type(name) is str and name in self.local_names) or id(value) in self.local_ids

    def saved_fields(self, holder: object, fields: dict[Any, Any]) -> dict[Any, Any]:
        """The part of an object's attributes, or of a dict's items, that belongs to the job."""
        if self.local_names or self.local_ids:
            fields = {name: value for name, value in fields.items() if not self.is_local(name, value)}
        if added := self.added.get(id(holder)):
            fields = {name: value for name, value in fields.items() if name not in added}
        return fields

    def saved_items(self, entries: dict[Any, Any]) -> dict[Any, Any]:
        """What is saved of a dict's items, with the retired ones."""
        fields = self.saved_fields(entries, entries)
        if id(entries) not in self.retired:
            return fields
        # It has every key of the last load, to keep their order.
        retired = self.retired_fields(entries).items()
        return {key: item for key, item in retired if key in fields or self.is_local(key, entries.get(key))} | fields

    def retired_fields(self, holder: object) -> dict[str, Any]:
        return self.retired[id(holder)][1] if id(holder) in self.retired else {}


def own_attributes(holder: object) -> dict[str, Any]:
    """The attributes in sorted order, without the notes that PyTorch keeps in an optimizer."""
    skipped = _PYTORCHS_OWN if isinstance(holder, torch.optim.Optimizer) else ()
    found = attributes_of(holder)
    return {name: found[name] for name in sorted(found) if name not in skipped}


def hooks_of(optimizer: torch.optim.Optimizer) -> list[object]:
    """What runs around the `step` of its class."""
    step: Any = vars(optimizer).get("step")
    code = getattr(step, "__code__", None)
    if hasattr(step, "_wrapped_by_lr_sched") and code is not None and code.co_filename == lr_scheduler.__file__:
        step = step.__wrapped__
    hooks = [hook for name in HOOK_TABLES[:2] for hook in vars(optimizer).get(name, {}).values()]
    return hooks if step is None or step is type(optimizer).step else [step, *hooks]
