"""Buffers, such as BatchNorm's, which a forward pass changes although state may change only in `apply`.

The state holds a shadow of each. The model's own are scratch: submitted at the step's end, then reset from the shadows.

A change between two steps is an error, also one to the statistics of normalisation by an evaluation in training mode.
No step has it, so a restart would lose it.
"""

import contextlib
import itertools
import operator
from collections import defaultdict
from collections.abc import Container, Iterator
from typing import Any

import numpy as np
import torch

from ... import _native
from ..._arrays.tensors import Layout
from ..._errors import changed_state
from ..._replica import Update
from ..._step import Step
from .._devices.transfers import Sender, fill
from .._program.modules import Detached, ModuleTree, updated
from .._program.wire import BUFFER, CHANGED

_MOST_JOINED_ELEMENTS = 1 << 16
_FORM = operator.attrgetter("shape", "dtype")
_LEAST = torch.iinfo(torch.int64).min
# Those of both forms of `spectral_norm`, and of layers such as BatchNorm.
_SINGULAR_VECTORS = ("_u", "_v", "weight_u", "weight_v")
_STATISTICS = (*_SINGULAR_VECTORS, "running_mean", "running_var", "num_batches_tracked")
_FINAL_SHAPE = "hint: give it a tensor of its final shape and type before join(), or register it with persistent=False"


class Buffers:
    def __init__(self, tree: ModuleTree) -> None:
        self._detached = Detached()
        self._tree = tree
        self._model = model = tree.model
        saved = {id(value) for value in model.state_dict(keep_vars=True).values()}
        parameters = [Layout.of(parameter) for parameter in model.parameters() if _has_memory(parameter)]
        # A view of a parameter follows the optimizer, and resetting it from a shadow would undo every step.
        self._shadows = {
            name: live.detach().clone()
            for name, live in sorted(model.named_buffers(), key=lambda item: item[0])
            if id(live) in saved and not _overlaps(live, parameters)
        }
        self._saved_count = len(tree.saved_buffers)
        self._forms = list(map(_FORM, self._shadows.values()))
        paths = [name.rpartition(".") for name in self._shadows]
        self._owners = {path: path.split(".") if path else [] for path, _, _ in paths}
        self._places = {name: (path, key) for name, (path, _, key) in zip(self._shadows, paths, strict=True)}
        self._own = self._lives()
        """The tensors that may be written to. One that a module has put in their place may be part of the data."""
        self._listed: dict[str, Any] | None = None
        self._with_shadows: dict[str, Any] = {}
        self._statistics = {name for name in self._shadows if name.rpartition(".")[2] in _STATISTICS}
        self._singular_vectors = {name for name in self._statistics if _is_singular_vector(model, name)}

    def _lives(self) -> dict[str, torch.Tensor]:
        # Looked up each time, since a module may replace a buffer instead of writing to it.
        tables = {path: _module_at(self._model, way)._buffers for path, way in self._owners.items()}
        return {name: tables[path][key] for name, (path, key) in self._places.items()}

    def shadows(self) -> dict[int, torch.Tensor]:
        """By the identities of the model's own buffers."""
        return dict(zip(map(id, self._lives().values()), self._shadows.values(), strict=True))

    def model_state(self) -> dict[str, Any]:
        """The model's `state_dict`, with shadows in place of buffers."""
        if (state := self._tree.state_dict()) is not self._listed:
            shadow_of = self.shadows()
            shadows = {key: shadow_of[id(value)] for key, value in state.items() if id(value) in shadow_of}
            self._listed, self._with_shadows = state, updated(state, shadows)
        return self._detached.of(self._with_shadows)

    def adopt(self) -> None:
        """Makes the model's buffers the state."""
        self._keep(self._lives())

    def adopt_skipped(self) -> None:
        """As `apply` does for a skipped step, but with this worker's own buffers."""
        lives = self._lives().items()
        self._keep({name: it for name, it in lives if name not in self._statistics and not _has_overflowed(_real(it))})
        self.reset()

    def _keep(self, lives: dict[str, torch.Tensor]) -> None:
        """A tensor that has replaced the buffer may be rounded to its type, but not cut down to whole numbers."""
        shadows = list(map(self._shadows.__getitem__, lives))
        for (name, live), shadow in zip(lives.items(), shadows, strict=True):
            if live.dtype != shadow.dtype and not _can_hold(shadow.dtype, live.detach()):
                message = f"the buffer {name} was given values that {shadow.dtype} can't hold\n{_FINAL_SHAPE}"
                raise changed_state(message)
        _copy_all(shadows, list(lives.values()))

    def keep_changes(self, *, drops_singular_vectors: bool) -> None:
        """Makes whatever has changed since `reset` part of the state.

        Merely reading a spectrally normalised weight moves its singular vectors, and one worker alone may do that for a
        report. That is an error, except in a step of format 4, whose result left the move out.
        """
        lives = self._lives()
        moved = [name for name in self._singular_vectors if _differ(lives[name], self._shadows[name])]
        if moved and not drops_singular_vectors:
            raise changed_state(
                f"an optimizer or its hook has moved the buffer {min(moved)}, by reading a spectrally normalised "
                "weight in training mode\n"
                "hint: read it inside `with job.evaluation():`, which puts the buffers back"
            )
        # All are read first, since one buffer may have been given another's tensor.
        self._keep({name: live for name, live in lives.items() if name not in moved})
        self._write({name: self._shadows[name] for name in (*moved, *self._replaced(lives))})

    def reset(self) -> None:
        self._write(self._shadows)

    def _replaced(self, lives: dict[str, torch.Tensor]) -> Iterator[str]:
        return itertools.compress(lives, map(operator.is_not, lives.values(), self._own.values()))

    def _write(self, values: dict[str, torch.Tensor]) -> None:
        if not values:
            return
        for name in filter(values.__contains__, self._replaced(self._lives())):
            setattr(*_owner_of(self._model, name), self._own[name])
        _copy_all(list(map(self._own.__getitem__, values)), list(values.values()))

    def copies(self) -> dict[str, torch.Tensor]:
        return {name: live.detach().clone() for name, live in self._lives().items()}

    @contextlib.contextmanager
    def restored(self) -> Iterator[None]:
        """Puts the buffers back as they were when the block began."""
        values = self.copies()
        try:
            yield
        finally:
            self._write(values)

    def check_between_steps(self) -> None:
        """Raises `UsageError` if any buffer is not the job's."""
        self.put_back(self._shadows, may_move=())

    def put_back(self, values: dict[str, torch.Tensor], may_move: Container[str] | None = None) -> None:
        """Gives the statistics, or `may_move`, these values again. Raises `UsageError` if any other buffer differs."""
        changed = {name: values[name] for name in self._differing(values)}
        for name in changed:
            if name not in (self._statistics if may_move is None else may_move):
                raise changed_state(
                    f"the buffer {name} was changed outside a step, where a restart would lose that\n"
                    "hint: to evaluate, call model.eval(), or use `with job.evaluation():`, which puts the buffers "
                    "back. To keep the change, make it before join(), inside a step or in on_apply="
                )
        self._write(changed)

    def _differing(self, values: dict[str, torch.Tensor]) -> list[str]:
        """The buffers that lack these values. Those on an accelerator are compared together."""
        every = self._lives()
        verdicts = _native.compare_tensors(list(map(every.__getitem__, values)), list(values.values()))
        differs = dict(zip(values, verdicts, strict=True))
        groups: dict[object, dict[str, torch.Tensor]] = defaultdict(dict)
        for name in [name for name, verdict in differs.items() if verdict is None]:
            live, value = every[name], values[name]
            if live.is_cpu or live.shape != value.shape or live.numel() > _MOST_JOINED_ELEMENTS:
                differs[name] = _differ(live, value)
            else:
                groups[live.device, live.dtype, value.dtype][name] = live
        for lives in groups.values():
            differs.update(zip(lives, _each_differs([*lives.values()], [values[it] for it in lives]), strict=True))
        return [name for name in values if differs[name]]

    def check_step(self) -> None:
        """Raises `UsageError` if the buffers can't be submitted as the step has left them."""
        if len(self._tree.current().saved_buffers) != self._saved_count:
            raise changed_state(f"a buffer was added to the model or removed since join()\n{_FINAL_SHAPE}")
        for (name, live), form in zip(self._lives().items(), self._forms, strict=True):
            if _FORM(live) != form:
                raise changed_state(f"the buffer {name} has changed its shape or type since join()\n{_FINAL_SHAPE}")

    def submit(self, step: Step, sender: Sender) -> None:
        if not self._shadows:
            return
        changed = np.zeros(len(self._shadows), np.int32)
        differing = set(self._differing(self._shadows)) if step.weight > 0 else set()
        for index, (name, live) in enumerate(self._lives().items()):
            changed[index] = name in differing
            if live.is_floating_point() or live.is_complex():
                sender.send(step, BUFFER + name, _real(live), "sample_mean")
            else:
                # An old value must not outweigh a smaller new one.
                values = live.to(torch.int64)
                values = values if changed[index] else torch.full_like(values, _LEAST)
                sender.send(step, BUFFER + name, values, "max")
        sender.finish()
        step.submit(CHANGED, changed, "max")

    def apply(self, update: Update, *, is_skipped: bool) -> None:
        """A skipped step's forward pass has overflowed, so only what the loop may have set on purpose is kept."""
        if not self._shadows:
            return
        # The mean of equal numbers may round to another, so a constant would creep if it were always taken.
        changed = itertools.compress(self._shadows, update[CHANGED].tolist())
        shadows = {
            name: _real(self._shadows[name]) for name in changed if not (is_skipped and name in self._statistics)
        }
        results = [update[BUFFER + name] for name in shadows]
        if is_skipped:
            taken = list(map(torch.empty_like, shadows.values()))
            fill(taken, results)
            for shadow, values in zip(shadows.values(), taken, strict=True):
                if not _has_overflowed(values):
                    shadow.copy_(values)
        else:
            fill(list(shadows.values()), results)
        self.reset()


def _module_at(model: torch.nn.Module, way: list[str]) -> Any:
    """A scripted model has no `get_submodule`, and that would cost a step of a deep model tens of milliseconds."""
    module: Any = model
    for child in way:
        module = module._modules[child]
    return module


def _owner_of(model: torch.nn.Module, name: str) -> tuple[Any, str]:
    """A buffer's module, and its name there."""
    *way, attribute = name.split(".")
    return _module_at(model, way), attribute


def _can_hold(dtype: torch.dtype, values: torch.Tensor) -> bool:
    return dtype.is_floating_point or dtype.is_complex or torch.equal(values.to(dtype).to(values.dtype), values)


@torch.no_grad()
def _copy_all(targets: list[torch.Tensor], sources: list[torch.Tensor]) -> None:
    """On an accelerator, plain tensors of one type take one kernel together."""
    groups: dict[torch.dtype, tuple[list[torch.Tensor], list[torch.Tensor]]] = defaultdict(lambda: ([], []))
    for target, source in zip(targets, sources, strict=True):
        if type(target) is type(source) is torch.Tensor and (dtype := target.dtype) == source.dtype:
            groups[dtype][0].append(target)
            groups[dtype][1].append(source)
        else:
            target.copy_(source)
    for group in groups.values():
        torch._foreach_copy_(*group)


def _is_singular_vector(model: torch.nn.Module, name: str) -> bool:
    """The name is not enough, since a module of the program may keep a velocity as `_v`."""
    module, attribute = _owner_of(model, name)
    is_normalised = hasattr(module, "n_power_iterations") or hasattr(module, "weight_orig")
    return attribute in _SINGULAR_VECTORS and is_normalised


def _has_overflowed(values: torch.Tensor) -> bool:
    """A mask may hold minus infinity, but not in every place, as a running minimum or a baseline then does."""
    return values.is_floating_point() and not ((values < torch.inf).all() and values.isfinite().any())


def _real(tensor: torch.Tensor) -> torch.Tensor:
    return torch.view_as_real(tensor.resolve_conj()) if tensor.is_complex() else tensor


def _differ(live: torch.Tensor, shadow: torch.Tensor) -> bool:
    if torch.equal(live, shadow):
        return False
    return live.shape != shadow.shape or bool(_unequal(live, shadow).any())


def _each_differs(lives: list[torch.Tensor], values: list[torch.Tensor]) -> list[bool]:
    """A few kernels for all of them together."""
    unequal = _unequal(*(torch.cat([it.detach().reshape(-1) for it in each]) for each in (lives, values)))
    counts = torch.cat([unequal.new_zeros(1), unequal]).cumsum(0)
    at_ends = torch.stack([counts[end] for end in itertools.accumulate((it.numel() for it in lives), initial=0)])
    return [before != after for before, after in itertools.pairwise(at_ends.tolist())]


def _unequal(live: torch.Tensor, shadow: torch.Tensor) -> torch.Tensor:
    # A NaN is not equal to itself.
    return (live != shadow) & ~(live.isnan() & shadow.isnan())


def _has_memory(tensor: torch.Tensor) -> bool:
    return tensor.layout == torch.strided and tensor.numel() > 0


def _overlaps(tensor: torch.Tensor, others: list[Layout]) -> bool:
    if not _has_memory(tensor):
        return False
    layout = Layout.of(tensor)
    start, end = layout.start, layout.end
    # PyTorch has no negative strides, so an address is also a start.
    return any(other.device == layout.device and other.address < end and start < other.end for other in others)
