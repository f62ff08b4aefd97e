"""The model without the wrappers that only rename its tensors, and the refusal of other sharding than FSDP2's.

`torch.compile` puts `_orig_mod.` into every name, and `DistributedDataParallel` puts `module.` there. The job uses the
names without them, so that a run may add or drop either.
"""

import sys
from collections.abc import Sequence
from typing import Any

import torch

from ..._arrays.view import is_distributed
from ..._errors import UsageError

_ORIGINAL = "_instep_original"
_SHARDED = {
    "torch.distributed.fsdp.fully_sharded_data_parallel": "FullyShardedDataParallel, the first version of FSDP,",
    "torch.distributed.optim.zero_redundancy_optimizer": "ZeRO",
    "deepspeed.runtime": "DeepSpeed's ZeRO",
}
"""By the start of the name of the module that defines a class."""


def sharding_error(what: str) -> UsageError:
    return UsageError(
        f"{what} is not supported\nhint: to shard a model among the GPUs of a host, use fully_shard() in a loop of "
        "instep.torch.join(), without local_steps=, and start it with `instep run --processes K`. Or save memory by "
        "activation checkpointing, smaller micro-batches or LoRA"
    )


def check_not_sharded(model: torch.nn.Module, where: str) -> None:
    """For DiLoCo and the trainers."""
    if any(map(is_distributed, model.parameters())):
        raise sharding_error(f"FSDP or tensor parallelism {where}")


def check_has_no_other_sharding(model: torch.nn.Module, optimizers: Sequence[object]) -> None:
    inner = [getattr(each, "optimizer", None) for each in optimizers]
    for kind in dict.fromkeys(map(type, [*model.modules(), *optimizers, *inner, *model.parameters()])):
        for prefix, what in _SHARDED.items():
            if any(base.__module__.startswith(prefix) for base in kind.__mro__):
                raise sharding_error(what)


def plain_model(model: torch.nn.Module) -> torch.nn.Module:
    """The model itself if it has no wrapper. A module that has one inside becomes a copy with the same tensors."""
    inner: Any = model
    if isinstance(model, getattr(sys.modules.get("torch._dynamo.eval_frame"), "OptimizedModule", ())):
        return plain_model(inner._orig_mod)
    # Accelerate wraps every model so, for the group that `instep run` describes. The job combines the gradients.
    if isinstance(model, torch.nn.parallel.DistributedDataParallel):
        switch_off(model)
        return plain_model(model.module)
    children = {name: child if child is None else plain_model(child) for name, child in model._modules.items()}
    if all(children[name] is child for name, child in model._modules.items()):
        return model
    view = object.__new__(type(model))
    vars(view).update(vars(model), _modules=children)
    # The forward pass runs on the original, so its attributes are the ones to save and to load.
    vars(view).update(get_extra_state=model.get_extra_state, set_extra_state=model.set_extra_state)
    vars(view)[_ORIGINAL] = model
    return view


def switch_off(wrapper: torch.nn.parallel.DistributedDataParallel) -> None:
    wrapper.require_backward_grad_sync = wrapper.require_forward_param_sync = False
    # With `static_graph`, the first backward pass would synchronise all the same, and fail.
    wrapper._static_graph_delay_allreduce_enqueued = True


def original_of(module: torch.nn.Module) -> torch.nn.Module:
    """The module that the program itself uses, if `plain_model` has copied it."""
    original: torch.nn.Module = vars(module).get(_ORIGINAL, module)
    return original
