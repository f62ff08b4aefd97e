"""Buffers, such as BatchNorm's, which a forward pass changes although state may change only in `apply`.

The state holds a shadow of each. The model's own are scratch: submitted at the step's end, then reset from the shadows.

A change between two steps is an error, also one to the statistics of normalisation by an evaluation in training mode.
No step has it, so a restart would lose it.
"""

import contextlib
import itertools
from collections import defaultdict
from collections.abc import Container, Iterator
from typing import Any

import numpy as np
import torch

from .._errors import changed_state
from .._replica import Update
from .._step import Step
from .._tensors import Layout
from ._modules import Detached, ModuleTree
from ._transfers import Sender, fill
from ._wire import BUFFER, CHANGED

_MOST_JOINED_ELEMENTS = 1 << 16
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
        self._own = {name: self._live(name) for name in self._shadows}
        """The tensors that may be written to. One that a module has put in their place may be part of the data."""
        self._statistics = {name for name in self._shadows if name.rpartition(".")[2] in _STATISTICS}
        self._singular_vectors = {name for name in self._statistics if _is_singular_vector(model, name)}

    def _live(self, name: str) -> torch.Tensor:
        # Looked up each time, since a module may replace a buffer instead of writing to it.
        module, attribute = _owner_of(self._model, name)
        buffer: torch.Tensor = module._buffers[attribute]
        return buffer

    def model_state(self) -> dict[str, Any]:
        """The model's `state_dict`, with shadows in place of buffers."""
        shadow_of = {id(self._live(name)): shadow for name, shadow in self._shadows.items()}
        state = self._tree.state_dict()
        if shadow_of:
            state.update({key: shadow_of[id(value)] for key, value in state.items() if id(value) in shadow_of})
        return self._detached.of(state)

    def adopt(self) -> None:
        """Makes the model's buffers the state."""
        for name in self._shadows:
            self._keep(name)

    def _keep(self, name: str) -> None:
        """A tensor that has replaced the buffer may be rounded to its type, but not cut down to whole numbers."""
        live, shadow = self._live(name).detach(), self._shadows[name]
        is_whole = not (shadow.is_floating_point() or shadow.is_complex())
        if is_whole and live.dtype != shadow.dtype and not torch.equal(live.to(shadow.dtype).to(live.dtype), live):
            raise changed_state(f"the buffer {name} was given values that {shadow.dtype} can't hold\n{_FINAL_SHAPE}")
        shadow.copy_(live)

    def keep_changes(self, *, drops_singular_vectors: bool) -> None:
        """Makes whatever has changed since `reset` part of the state.

        Merely reading a spectrally normalised weight moves its singular vectors, and one worker alone may do that for a
        report. That is an error, except in a step of format 4, whose result left the move out.
        """
        outdated = {}
        for name, shadow in self._shadows.items():
            live = self._live(name)
            is_dropped = name in self._singular_vectors and _differ(live, shadow)
            if not is_dropped:
                self._keep(name)
            elif not drops_singular_vectors:
                raise changed_state(
                    f"an optimizer or its hook has moved the buffer {name}, by reading a spectrally normalised weight "
                    "in training mode\nhint: read it inside `with job.evaluation():`, which puts the buffers back"
                )
            if is_dropped or live is not self._own[name]:
                outdated[name] = shadow
        # All are read first, since one buffer may have been given another's tensor.
        self._write(outdated)

    def reset(self) -> None:
        self._write(self._shadows)

    def _write(self, values: dict[str, torch.Tensor]) -> None:
        for name, value in values.items():
            if self._live(name) is not (own := self._own[name]):
                setattr(*_owner_of(self._model, name), own)
            (own.detach() if own.requires_grad else own).copy_(value)

    def copies(self) -> dict[str, torch.Tensor]:
        return {name: self._live(name).detach().clone() for name in self._shadows}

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
        differs: dict[str, bool] = {}
        groups: dict[object, dict[str, torch.Tensor]] = defaultdict(dict)
        for name, value in values.items():
            live = self._live(name)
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
        for name, shadow in self._shadows.items():
            if (self._live(name).shape, self._live(name).dtype) != (shadow.shape, shadow.dtype):
                raise changed_state(f"the buffer {name} has changed its shape or type since join()\n{_FINAL_SHAPE}")

    def submit(self, step: Step, sender: Sender) -> None:
        if not self._shadows:
            return
        changed = np.zeros(len(self._shadows), np.int32)
        differing = set(self._differing(self._shadows)) if step.weight > 0 else set()
        for index, name in enumerate(self._shadows):
            live = self._live(name)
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
        taken = list(map(torch.empty_like, shadows.values()))
        fill(taken, [update[BUFFER + name] for name in shadows])
        for shadow, values in zip(shadows.values(), taken, strict=True):
            if not (is_skipped and _has_overflowed(values)):
                shadow.copy_(values)
        self.reset()


def _owner_of(model: torch.nn.Module, name: str) -> tuple[Any, str]:
    """A buffer's module, and its name there.

    A scripted model has no `get_submodule`, and `get_buffer` would cost a step of a deep model tens of milliseconds.
    """
    *path, attribute = name.split(".")
    module: Any = model
    for child in path:
        module = module._modules[child]
    return module, attribute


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
