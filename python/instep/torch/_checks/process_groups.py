"""Refuses a program's own collectives while it is in a job, since its process group has no other worker in it.

A group of one gives the right answer where each worker has everything: in an evaluation, and in the optimizer's step.
See journal/scripts-from-ddp.md. In a worker of several processes, `_groups/sums.py` says what `apply` may call.
`job.evaluate` cuts its items among such a worker's processes and adds their sums up, so its function may call none.
"""

import contextlib
import functools
import sys
import weakref
from collections.abc import Iterator, Mapping
from types import FrameType
from typing import Any

import torch

from ..._errors import UsageError
from ..._evaluation import Evaluator
from ..._native import note_wrong_arguments
from .._groups import sums
from .._groups.processes import processes
from .check import Check

_WITHOUT_DATA = {"barrier", "monitored_barrier_", "check_for_nan"}
_FOR_THE_MODEL = (
    *("torch.distributed.fsdp.", "torch.distributed.tensor.", "instep.torch._groups."),
    *("torch.nn.parallel.", "torch.autograd.graph.", "torch.distributed.checkpoint.", "transformers.generation."),
)
"""These modules call collectives to run or to save a model, and combine no results."""
_OWN_USE = (
    *_FOR_THE_MODEL,
    *("accelerate.data_loader.", "accelerate.utils.random.", "transformers.", "torchmetrics."),
    *("lightning.", "lightning_fabric.", "pytorch_lightning."),
)
"""These modules call collectives whatever the program asks for. `DistributedDataParallel` does so in `backward`."""
_PASSING_ON = "torch.", "accelerate.", "typing_extensions.", "warnings.", "instep."
"""The other modules of these call them for their own caller."""


def check_has_no_synced_batch_norm(model: torch.nn.Module) -> None:
    """In a group of one it calls no collective, and would be a plain BatchNorm in silence."""
    if any(isinstance(each, torch.nn.SyncBatchNorm) for each in model.modules()):
        raise UsageError(
            "SyncBatchNorm is not supported: it would normalize over this worker's samples alone\n"
            "hint: if that will do, use BatchNorm, whose state has the same names. GroupNorm needs no other worker"
        )


class Collectives(Check):
    """Watches PyTorch's collectives and Accelerate's from `watch` until `close`."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._model = model
        self._trains_in_training_mode = True
        """It is assumed until this process has computed gradients."""
        self._assumed_evaluating: str | None = None
        """A call since the last gradients that was allowed because the model was not in training mode."""
        self._permits = 0
        self._orders_sums = False
        self._is_in_a_share = False
        self._undo = contextlib.ExitStack()

    def watch(self) -> None:
        if torch.distributed.is_available():
            self._watch_pytorch()
        if operations := sys.modules.get("accelerate.utils.operations"):
            self._watch_accelerate(operations)

    def close(self) -> None:
        self._undo.close()

    def after_backward(self, *, has_gradients: bool) -> None:
        if not has_gradients:
            return
        self._trains_in_training_mode = self._model.training
        what, self._assumed_evaluating = self._assumed_evaluating, None
        if what is not None and not self._model.training:
            raise _refusal(what)

    @contextlib.contextmanager
    def allowed(self) -> Iterator[None]:
        self._permits += 1
        try:
            yield
        finally:
            self._permits -= 1

    def for_a_share(self, evaluate: Evaluator) -> Evaluator:
        """The function of `job.evaluate`, in which a group's collectives are refused."""

        def evaluate_alone(items: range) -> Mapping[str, Any]:
            self._is_in_a_share = True
            try:
                return evaluate(items)
            finally:
                self._is_in_a_share = False

        return evaluate_alone if processes() > 1 and callable(evaluate) else evaluate

    @contextlib.contextmanager
    def in_apply(self) -> Iterator[None]:
        self._orders_sums = processes() > 1
        try:
            with self.allowed():
                yield
        finally:
            self._orders_sums = False

    def _watch_pytorch(self) -> None:
        """Every way to call a collective, be it functional or compiled, ends in an operator of `c10d`."""
        library: Any = torch.library.Library("c10d", "IMPL")  # type: ignore[no-untyped-call]
        self._undo.callback(library._destroy)
        for name in _collective_operators():
            # PyTorch keeps a kernel's function even after it is removed, and the model must not stay with it.
            kernel = functools.partial(Collectives._dispatch, weakref.proxy(self), name)
            library.impl(name, kernel, "BackendSelect", with_keyset=True)

    def _dispatch(self, name: str, keys: Any, *args: Any, **options: Any) -> Any:
        if self._orders_sums and sums.depends_on_order(args):
            return sums.in_order(name, args)
        self._check(f"torch.distributed's {name.strip('_')}")
        operator = getattr(torch.ops.c10d, name).default
        return operator.redispatch(keys.remove(torch._C.DispatchKey.BackendSelect), *args, **options)

    def _watch_accelerate(self, operations: Any) -> None:
        """Without a process group they return their argument. To find that out, each one calls `PartialState`."""
        original = operations.PartialState

        def state() -> Any:
            self._check("Accelerate's gather, reduce or broadcast")
            return original()

        operations.PartialState = state
        self._undo.callback(setattr, operations, "PartialState", original)

    def _check(self, what: str) -> None:
        if self._is_in_a_share and _is_programs_call(sys._getframe(1), _FOR_THE_MODEL):
            raise _refusal_in_a_share(what)
        if self._permits or not _is_programs_call(sys._getframe(1), _OWN_USE):
            return
        if self._model.training or not self._trains_in_training_mode:
            raise _refusal(what)
        self._assumed_evaluating = what


def _refusal(what: str) -> UsageError:
    note_wrong_arguments()
    return UsageError(
        f"the program has called {what}, which reaches no other worker, since each is a process group of its own\n"
        'hint: before advance(), use step.submit(name, x, "sum").wait(), step.all_gather() or step.broadcast(). Under '
        "a trainer, use its logging. If this worker's own value is meant, delete the call. An evaluation of all the "
        "data may make it after model.eval(), or in `with job.evaluation():`"
    )


def _refusal_in_a_share(what: str) -> UsageError:
    note_wrong_arguments()
    return UsageError(
        f"the function of job.evaluate has called {what}. The job adds the processes' sums up itself, so each item "
        f"would count {processes()} times\nhint: delete the call, and return this process's own sums. Make a metric of "
        "torchmetrics with sync_on_compute=False"
    )


@functools.cache
def _collective_operators() -> list[str]:
    names = (name.partition("::") for name in torch._C._dispatch_get_all_op_names())
    return [name for namespace, _, name in names if namespace == "c10d" and name not in _WITHOUT_DATA]


def _is_programs_call(frame: FrameType | None, own_use: tuple[str, ...]) -> bool:
    while frame is not None:
        module = f"{frame.f_globals.get('__name__')}."
        if module.startswith(own_use):
            return False
        if not module.startswith(_PASSING_ON):
            return True
        frame = frame.f_back
    return False
