"""A model under FSDP2, whose processes each have some rows of every parameter. See journal/sharded-models.md.

FSDP has no public way to ask which parameters it manages, or whether it holds gradients back. So this file, and no
other, reads its private attributes.
"""

import contextlib
import functools
import itertools
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import torch

from ... import _native
from ..._arrays.tensors import Array
from ..._arrays.view import View, is_distributed
from ..._errors import Refused, StateMismatch, UnsupportedType, UsageError, wrong_program
from ..._process.group import gather
from ..._replica import Update
from ..._state.shard_layouts import RECORDS_SHARDS
from ..._step import Step
from .._program.wire import SHARDED_OVER
from .processes import process, processes, refusal

_HINT = (
    "hint: shard with fully_shard() alone, over all of the worker's processes, which is its default mesh. The job "
    "itself replicates the model among the workers"
)
_SAME_PASSES = (
    "hint: under FSDP, every process must make the same forward and backward passes, also in a step that it aborts and "
    "in an evaluation. To leave a batch out, set step.weight = 0, and compute it all the same"
)


class Sharding:
    """FSDP's modules in a model, and in those of `extra_state`. Without any, it does nothing."""

    def __init__(self, model: torch.nn.Module, others: Iterable[object] = ()) -> None:
        """`model` is as the program has given it, since FSDP may have taken a wrapper for its module."""
        roots = [model, *(each for each in others if isinstance(each, torch.nn.Module))]
        self._modules: list[Any] = [each for root in roots for each in root.modules() if _is_sharded(each)]
        self._all_units = _units_of(self._modules)
        self._outermost: list[Any] = list(_outermost(model))
        self._units = _units_of(each for each in model.modules() if _is_sharded(each))
        self._parameters = [parameter for unit in self._units for parameter in unit.fsdp_params]
        self.is_in_use = bool(self._units)
        self.spans_processes = self.is_in_use and processes() > 1
        self._shares = _Shares()
        self._undo = contextlib.ExitStack()
        self._in_forward: set[torch.nn.Module] = set()
        """The outermost modules whose last forward pass has not returned."""
        self._was_interrupted = False
        self.reshard()
        self._check_model(model)

    def _check_model(self, model: torch.nn.Module) -> None:
        managed = {id(each.sharded_param) for each in self._parameters}
        for name, tensor in *model.named_parameters(), *model.named_buffers():
            if not is_distributed(tensor):
                continue
            mesh = tensor.device_mesh  # type: ignore[attr-defined]
            if id(tensor) not in managed or mesh.ndim > 1:
                raise refusal(
                    f"{name} is a DTensor that is not sharded by FSDP alone. Tensor parallelism and hybrid sharding "
                    f"are not supported\n{_HINT}"
                )
            if mesh.mesh.tolist() != list(range(processes())):
                raise refusal(f"{name} is sharded over the ranks {mesh.mesh.tolist()} of {processes()}\n{_HINT}")
            try:
                view = View.of(tensor, name)
            except UnsupportedType as error:
                raise refusal(f"{error}\n{_HINT}") from None
            if view.rows is None:
                raise refusal(
                    f"{name} is replicated by PyTorch\nhint: leave replicate() out. A plain model is replicated"
                )
            if view.local.device.type != mesh.device_type:
                raise refusal(
                    f"{name} is on {view.local.device}, and its mesh is on {mesh.device_type}\nhint: give the model "
                    "its memory and its first values before join(). Offloading to the CPU is not supported"
                )
        if self.spans_processes and not all(hasattr(unit, "_reduce_scatter_comm") for unit in self._units):
            raise refusal("a model that is sharded over several processes needs PyTorch 2.9 or later")
        self._check_divides_by_size()

    def _check_divides_by_size(self) -> None:
        if any(getattr(unit, "gradient_divide_factor", None) not in (None, processes()) for unit in self._units):
            raise refusal(
                "FSDP was given a factor to divide gradients by, so they would have the wrong size\nhint: take "
                "set_gradient_divide_factor() out. Make the loss a mean over this process's tokens, and set "
                "step.weight to their number"
            )

    def reshard(self) -> None:
        """A forward pass leaves the root gathered, and the next would then ignore any change to the shards.

        So it would if an all-gather was begun ahead, and no pass has used it.
        """
        self._end_interrupted_passes()
        for unit in self._all_units:
            if unit._all_gather_result is not None:
                unit.wait_for_unshard()
        for module in self._modules:
            module.reshard()

    def _end_interrupted_passes(self) -> None:
        """After an exception, FSDP takes itself to be inside the pass. To end that drops all its gradients."""
        for module in self._outermost:
            state = module._get_fsdp_state()
            is_in_forward = module in self._in_forward and state._training_state.name != "IDLE"
            if is_in_forward or state._state_ctx.post_backward_final_callback_queued:
                if not hasattr(module, "reset_iter_state"):
                    raise UsageError(
                        f"an exception has ended a pass of the sharded model, and in PyTorch {torch.__version__} FSDP "
                        "can't go on after that\nhint: don't catch it, so that the worker is started again"
                    )
                module.reset_iter_state()
                self._was_interrupted = True

    def watch(
        self, before_adding: Mapping[int, Callable[[None], object]], held_back: Mapping[int, Callable[[], object]]
    ) -> None:
        """Until `close`, weighs each process's gradients, and follows the passes.

        `before_adding` has, by a parameter's `id`, what to call before FSDP adds to that one's gradient.
        `held_back` has what to call instead of its hooks after a pass whose gradients FSDP does not reduce yet.
        """

        def before_forward(module: torch.nn.Module, *_: object) -> None:
            # Activation checkpointing repeats a forward pass inside the backward pass.
            if torch._C._current_graph_task_id() == -1:
                _meet("a forward pass of the sharded model", 0)
                self._shares.begin_pass()
                self._in_forward.add(module)

        def after_forward(module: torch.nn.Module, *_: object) -> None:
            self._in_forward.discard(module)

        def post_backward(unit: Any, *args: object) -> None:
            unit._wait_for_post_backward()
            for each in unit.fsdp_params:
                if hook := before_adding.get(id(each.sharded_param)):
                    hook(None)
                if not unit.reduce_grads and (note := held_back.get(id(each.sharded_param))) and _holds_gradient(each):
                    note()
            type(unit).post_backward(unit, *args)

        uncompiled: Any = torch.compiler.disable
        for module in self._outermost:
            self._undo.enter_context(module.register_forward_pre_hook(uncompiled(before_forward), prepend=True))
            self._undo.enter_context(module.register_forward_hook(uncompiled(after_forward)))
        for unit in self._units:
            unit.post_backward = functools.partial(uncompiled(post_backward), unit)
            self._undo.callback(delattr, unit, "post_backward")
        for unit in self._units if self.spans_processes else ():
            self._undo.callback(setattr, unit, "_reduce_scatter_comm", unit._reduce_scatter_comm)
            unit._reduce_scatter_comm = _Weighted(unit._reduce_scatter_comm, self._shares)

    def close(self) -> None:
        self._undo.close()

    def begin_attempt(self, step: Step) -> None:
        self._shares.begin_attempt(step)

    def check_step(self) -> None:
        """Raises `UsageError` unless the shards' gradients are the weighted mean of all that the processes computed."""
        self._end_interrupted_passes()
        if self._was_interrupted:
            raise UsageError(
                "an exception has ended a pass of the sharded model, so FSDP has lost some of this step's gradients\n"
                "hint: call step.abort() where the loop catches it"
            )
        self._check_divides_by_size()
        if self.spans_processes and not all(isinstance(it._reduce_scatter_comm, _Weighted) for it in self._units):
            raise refusal(
                "FSDP's reduce-scatter was replaced after join(), so the processes would count equally whatever their "
                "weights\nhint: set it before join()"
            )
        self._shares.check()
        if any(map(_holds_gradient, self._parameters)):
            raise wrong_program(
                "FSDP still holds gradients back, which this step would miss\n"
                "hint: call set_requires_gradient_sync(True) before the step's last backward()"
            )

    def submit(self, step: Step, unrecorded_views: Array | None) -> None:
        if self.is_in_use:
            step.submit(f"{SHARDED_OVER}{processes()}", np.empty(0, np.int32), "max")
        if unrecorded_views is not None:
            # The first process has rows of every tensor.
            step.all_gather(RECORDS_SHARDS, unrecorded_views[:0] if process() else unrecorded_views)

    def begin_apply(self, update: Update) -> None:
        """An optimizer's rounding may depend on where the shards end, so a step is replayed as it was taken."""
        self.reshard()
        if self.is_in_use and f"{SHARDED_OVER}{processes()}" not in update:
            theirs = next(name.removeprefix(SHARDED_OVER) for name in update if name.startswith(SHARDED_OVER))
            _native.note_wrong_arguments()
            raise StateMismatch(
                f"step {update.step} was taken with the model sharded over {theirs} processes, and this worker has "
                f"{processes()}\nhint: start it with --processes {theirs}. To change that number, end the job with "
                "`instep stop`, which leaves no step to replay, and then start every host with the new one"
            )

    def discard(self) -> None:
        """Drops the gradients that FSDP holds back, which it would add to the next step's."""
        self._end_interrupted_passes()
        self._shares.step, self._was_interrupted = None, False
        for holder, name in itertools.chain.from_iterable(map(_places_of_gradient, self._parameters)):
            if getattr(holder, name) is not None:
                setattr(holder, name, None)


def _places_of_gradient(parameter: Any) -> Iterator[tuple[object, str]]:
    """Where FSDP may hold the gradient of one of its parameters back."""
    if hasattr(parameter, "_unsharded_param"):
        yield parameter._unsharded_param, "grad"
    # Some versions of PyTorch move a gradient here when they convert it.
    if hasattr(parameter, "unsharded_accumulated_grad"):
        yield parameter, "unsharded_accumulated_grad"


def _holds_gradient(parameter: Any) -> bool:
    return any(getattr(holder, name) is not None for holder, name in _places_of_gradient(parameter))


class _Shares:
    """This process's share of the group's weight.

    The processes exchange their weights at the first reduce-scatter after each forward pass. So they do that at the
    same points, even if one has given the step up.
    """

    def __init__(self) -> None:
        self.step: Step | None = None
        self._used: set[float] = set()
        self._factor: float | None = None

    def begin_attempt(self, step: Step) -> None:
        self.step, self._used, self._factor = step, set(), None

    def begin_pass(self) -> None:
        self._factor = None

    def factor(self) -> float:
        """Its weight over the mean weight."""
        if self._factor is None:
            weight = 1 if self.step is None else weight_in_group(self.step)
            self._used.add(weight)
            weights = _meet("a backward pass of the sharded model", weight)
            is_even = len(set(weights)) == 1 and weight > 0
            self._factor = 1 if is_even else weight and weight / sum(weights) * len(weights)
        return self._factor

    def check(self) -> None:
        if self.step is not None:
            for weight in self._used:
                check_weight_is_unchanged(self.step, weight)


class _Weighted:
    """FSDP's reduce-scatter, which weighs the processes equally, with each one's input scaled by its weight."""

    def __init__(self, inner: Any, shares: _Shares) -> None:
        self._inner, self._shares = inner, shares

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)

    def __call__(self, output_tensor: torch.Tensor, input_tensor: torch.Tensor, *args: Any, **options: Any) -> Any:
        factor = self._shares.factor()
        if factor == 0:
            # A mean over no tokens is NaN, and so is its product with zero.
            input_tensor.zero_()
        elif factor != 1:
            input_tensor.mul_(factor)
        return self._inner(output_tensor, input_tensor, *args, **options)


def weight_in_group(step: Step) -> float:
    """A process counts for nothing if it has no samples, or only repeats another's."""
    return float(step._share_weight) if step.samples else 0.0


def check_weight_is_unchanged(step: Step, used: float) -> None:
    if weight_in_group(step) != used:
        raise wrong_program(
            "step.weight was changed after backward() had begun to combine the processes' gradients\n"
            "hint: set it before the step's first backward(), to the count of all its micro-batches"
        )


def _meet(label: str, number: float) -> list[float]:
    """A process that is at another call would leave this one in a collective for good.

    That may be an accident of one process, so the error ends only this worker.
    """
    try:
        return gather(label, float(number))
    except (Refused, UsageError) as error:
        reason = str(error).partition("\nhint:")[0]
        raise UsageError(f"this process makes {label}, and another does not: {reason}\n{_SAME_PASSES}") from None


def _is_sharded(module: torch.nn.Module) -> bool:
    return isinstance(module, getattr(sys.modules.get("torch.distributed.fsdp"), "FSDPModule", ()))


def _outermost(module: torch.nn.Module) -> Iterator[torch.nn.Module]:
    if _is_sharded(module):
        yield module
    else:
        for child in module.children():
            yield from _outermost(child)


def _units_of(modules: Iterable[Any]) -> list[Any]:
    """The groups of parameters that FSDP gathers and reduces together."""
    units: dict[int, Any] = {}
    for state in (module._get_fsdp_state() for module in modules):
        own = state._fsdp_param_groups if hasattr(state, "_fsdp_param_groups") else [state._fsdp_param_group]
        units |= {id(unit): unit for unit in own if unit is not None}
    return list(units.values())
