"""The keys of a PyTorch job's state in format 4, other than `model`."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import ChainedScheduler, LRScheduler, SequentialLR

from ..._arrays.tensors import Array
from ..._checks.local import Local
from ..._errors import StateMismatch
from ..._replica import Stateful
from .._program.optimizers import Order, inner_optimizers, is_stock, layers_of
from .._program.schedulers import shows_in
from .._program.trees import by_name
from .._state.extras import Extra
from .._state.freezing import Freezing
from .clocks import marking_clocks
from .freezing import Changes
from .optimizers import Attributes, contents, load_optimizer, plain_entries, save_optimizer
from .times import Times
from .values import Objects

_COUNTERS = "last_epoch", "num_bad_epochs", "cooldown_counter", "best", "T_cur", "T_i"


class Program(NamedTuple):
    """The arguments of `join`, as the program gave them."""

    model: torch.nn.Module
    optimizers: Sequence[torch.optim.Optimizer]
    schedulers: Sequence[LRScheduler]
    extra_state: Mapping[str, Any]
    local: Local
    has_on_apply: bool

    def runs_own_code(self) -> bool:
        """Whether a step runs any that may change an optimizer's settings."""
        layers = layers_of(self.optimizers)
        hooks = [vars(it).get(f"_optimizer_step_{when}_hooks") for it in layers for when in ("pre", "post")]
        return self.has_on_apply or any(hooks) or not all(map(is_stock, (*layers, *self.schedulers)))


class Format4:
    def __init__(
        self,
        program: Program,
        parameters: dict[str, torch.nn.Parameter],
        freezing: Freezing,
        unchanged: Mapping[str, Stateful],
        *,
        reads_a_clock: bool,
    ) -> None:
        """`unchanged` are the parts whose layout is still the same."""
        self._program = program
        self._layers = layers_of(program.optimizers)
        self._innermost = by_name("optimizer", [layer for layer in self._layers if not inner_optimizers(layer)])
        self._custom_layers = by_name("custom optimizer", [layer for layer in self._layers if not is_stock(layer)])
        self._freezing = freezing
        self._changes = Changes(list(parameters))
        self._fixed_parts: dict[str, Stateful] = {"order": Order(parameters, self._layers), **unchanged}
        self._fixed_parts |= {"freezing": self._changes, **by_name("scheduler", program.schedulers)}
        self._times = Times(program.local)
        self._reads_a_clock = reads_a_clock
        self._jobs_extras: dict[str, Any] | None = None
        self._arrange({name: it for name, it in program.extra_state.items() if hasattr(it, "state_dict")})

    def _arrange(self, extras: dict[str, Any]) -> None:
        """`extras` is the part of `extra_state` that the program had before its upgrade."""
        if self._jobs_extras is not None and self._jobs_extras.keys() == extras.keys():
            return
        self._jobs_extras, program = extras, self._program
        named = {name: part for name, part in program.extra_state.items() if name not in extras}
        others = [*self._layers, *program.schedulers, *(extras[name] for name in sorted(extras))]
        self._custom = {
            name: Attributes(layer, program.model, others, named, program.local)
            for name, layer in self._custom_layers.items()
        }
        self._parts = self._fixed_parts | {f"extra/{name}": Extra(f"extra/{name}", it) for name, it in extras.items()}
        self._parts |= by_name("inner scheduler", self._left_out_schedulers(extras))

    def _left_out_schedulers(self, extras: dict[str, Any]) -> list[LRScheduler]:
        """PyTorch's schedulers inside a wrapper or an optimizer whose own state doesn't include all of theirs."""

        def saved() -> list[object]:
            return [part.state_dict() for part in (self._parts | self._custom).values()]

        holders = [*self._program.schedulers, *extras.values(), *map(vars, self._custom_layers.values())]
        held = {id(value): value for holder in holders for _, value in contents("", holder)}
        return [
            each
            for each in held.values()
            if isinstance(each, LRScheduler) and is_stock(each) and each.optimizer in self._layers
            if not isinstance(each, ChainedScheduler | SequentialLR)
            if not all(shows_in(saved, each, name) for name in _COUNTERS if name == "last_epoch" or hasattr(each, name))
        ]

    def state_dict(self) -> dict[str, Any]:
        state = {name: part.state_dict() for name, part in self._parts.items()}
        own = {name: custom.state_dict() for name, custom in self._custom.items()}
        own |= {name: save_optimizer(each, self._last_pass(each)) for name, each in self._innermost.items()}
        return state | (self._times.saved(own, with_blanks=self._reads_a_clock) if self._custom else own)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._arrange({name: it for name, it in self._program.extra_state.items() if f"extra/{name}" in state})
        if odd := state.keys() ^ {"model", *self._innermost, *self._custom, *self._parts}:
            raise StateMismatch(f"only one of this worker and the job has: {', '.join(sorted(odd))}")
        state = state | self._times.loaded({name: state[name] for name in (*self._custom, *self._innermost)})
        for name, part in self._parts.items():
            part.load_state_dict(state[name])
        for name, custom in self._custom.items():
            custom.load_helpers(state[name])
        for name, optimizer in self._innermost.items():
            load_optimizer(optimizer, state[name], self._last_pass(optimizer))
        for name, custom in self._custom.items():
            custom.load_attributes(state[name])
        self._freezing.load_state_dict(self._changes.flags())

    def _last_pass(self, optimizer: torch.optim.Optimizer) -> Objects | None:
        names = [name for name, layer in self._custom_layers.items() if layer is optimizer]
        return self._custom[names[0]].helpers.last_pass if names else None

    def begin_step(self, step: int, flags: Array) -> None:
        self._changes.apply(step, flags)
        self._freezing.load_state_dict(self._changes.flags())

    @contextlib.contextmanager
    def optimizing(self) -> Iterator[None]:
        """What the optimizers change in this block becomes part of the state."""
        for custom in self._custom.values():
            custom.helpers.begin_step()
        with marking_clocks(each for custom in self._custom.values() for each in custom.helpers.namespaces()):
            yield
        for custom in self._custom.values():
            custom.helpers.end_step()

    def end_step(self, step: int, changed_flags: dict[str, bool]) -> None:
        for name, flag in changed_flags.items():
            self._changes.record(name, flag, step, is_outside=False)

    def with_ties(self) -> dict[str, Any]:
        """The part of `state_dict` whose dicts and lists the program's own classes keep, under the same keys."""
        extras = {f"extra/{name}": part for name, part in (self._jobs_extras or {}).items()}
        found = {
            name: part.state_dict()
            for name, part in (by_name("scheduler", self._program.schedulers) | extras).items()
            if not (isinstance(part, torch.nn.Module | GradScaler) or type(part).__module__.startswith("torch."))
        }
        attributes = {name: custom.plain_attributes() for name, custom in self._custom.items()}
        found |= {name: {"attributes": each} for name, each in attributes.items()}
        held = {id(value) for each in attributes.values() for value in each.values()}
        for name, optimizer in self._innermost.items():
            if not is_stock(optimizer):
                groups = [{key: it for key, it in group.items() if id(it) in held} for group in optimizer.param_groups]
                found[name] = {"state": plain_entries(optimizer)} | ({"param_groups": groups} if any(groups) else {})
        return found
