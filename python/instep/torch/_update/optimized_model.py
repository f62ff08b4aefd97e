"""A model with its optimizers, as the job trains it in `apply`, and as a worker does in its local steps."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler
from torch.nn.utils.prune import BasePruningMethod

from ..._checks.local import Local
from ..._errors import UsageError
from ..._sampling.board import board
from .._checks.check import Checks
from .._checks.guard import Guard
from .._checks.leftovers import Leftovers
from .._checks.process_groups import Collectives
from .._groups.fsdp import Sharding
from .._program.modules import ModuleTree
from .._program.optimizers import check_can_step, inner_optimizers, layers_of, optimized, parameters_of
from .._program.plain import original_of
from .._program.trees import by_name
from .._program.wrappers import Wrapper, holds_in_skipped_steps, unwrapped
from .._state.buffers import Buffers
from .stepping import Stepping, unscale_and_clip
from .usage import Usage

_OTHER_PARAMETERS = (
    "on_apply has changed which parameters an optimizer has, but only those that it had at join() get gradients. "
    "A hook or a scheduler may also have done so\n"
    "hint: give it all of them from the start, and freeze or thaw them with requires_grad_() in on_apply="
)


class Trained:
    guard: Guard
    _wrappers: dict[str, Wrapper]

    def __init__(
        self, model: torch.nn.Module, stepping: Stepping, local: Local, sharding: Sharding | None = None
    ) -> None:
        self.model = model
        self.sharding = sharding or Sharding(model)
        self.optimizers = list(map(unwrapped, stepping.optimizers))
        self._schedulers = list(map(unwrapped, stepping.schedulers))
        holds = [holds_in_skipped_steps(each, stepping.scaler) for each in stepping.schedulers]
        self.holds_schedule: bool | list[bool] = holds if len(set(holds)) > 1 else any(holds)
        """Whether the schedulers stand still in a skipped step. If they differ, it has a flag for each."""
        self._layers = layers_of(self.optimizers)
        self._innermost = [layer for layer in self._layers if not inner_optimizers(layer)]
        check_can_step(self._layers, self._schedulers, stepping.scaler)
        self.parameters = optimized(model, self.optimizers)
        self.stepped = self._read_stepped()
        """For each optimizer, the identities of its parameters."""
        self.scaler = stepping.scaler
        self._clip_grad_norm = stepping.clip_grad_norm
        self.grad_norm: float | None = None
        self.skipped = False
        self._device = next(iter(self.parameters.values())).device
        if self.scaler is not None:
            # A scaler sets itself up on first use, and a joiner replays steps before it has computed any.
            self.scaler.scale(torch.zeros((), device=self._device))
        self._tree = ModuleTree(model, self.sharding.reshard)
        self._pruned = [module for module in model.modules() if _pruning_hooks(module)]
        self.buffers = Buffers(self._tree)
        self.usage = Usage(len(self.parameters))
        self.leftovers = Leftovers(self._tree, local)
        self.collectives = Collectives(original_of(model))
        self.checks = Checks()
        self.checks.add(self.leftovers, self.collectives)

    def _wrap(self, stepping: Stepping) -> None:
        """This changes the optimizers until `close`, so it comes after all that may refuse the program."""
        self._wrappers = by_name("optimizer", list(map(Wrapper, stepping.optimizers)))

    def close(self) -> None:
        self.checks.close()
        self.sharding.close()
        for wrapper in self._wrappers.values():
            wrapper.close()

    @contextlib.contextmanager
    def evaluation(self) -> Iterator[None]:
        with self.buffers.restored(), self.collectives.allowed(), board().reading(for_the_step=False):
            yield

    def has_trained(self) -> bool:
        """Whether any step of the job has had a gradient."""
        return self.usage.has_trained()

    def _unscale_and_clip(
        self, gradients: list[torch.Tensor], *, is_finite: bool | None, clips: bool = True
    ) -> GradScaler | None:
        """Also decides whether the step is skipped. Returns the scaler if it must be updated."""
        scaler = self.scaler if gradients else None
        self.skipped, self.grad_norm = unscale_and_clip(
            gradients, self.optimizers, scaler, self._clip_grad_norm if clips else None, is_finite=is_finite
        )
        return scaler

    def _check_has_same_parameters(self) -> None:
        if self._read_stepped() != self.stepped:
            raise UsageError(_OTHER_PARAMETERS)

    def _read_stepped(self) -> list[set[int]]:
        return [set(map(id, parameters_of(optimizer))) for optimizer in self.optimizers]

    def _masked_names(self) -> Iterator[str]:
        return (hook._tensor_name for module in self._pruned for hook in _pruning_hooks(module))

    def _mask_weights(self) -> None:
        """Pruning ranks the masked weight that the last forward pass has left, and a replay runs none."""
        for module in self._pruned:
            for hook in _pruning_hooks(module):
                hook(module, ())


def _pruning_hooks(module: torch.nn.Module) -> list[Any]:
    return [hook for hook in module._forward_pre_hooks.values() if isinstance(hook, BasePruningMethod)]
