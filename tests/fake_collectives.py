"""Lets groups and FSDP run on the device of `fake_accelerator.py`. Its collectives are Gloo's, and cross no bus."""

import torch
from torch.distributed.fsdp._fully_shard import _fsdp_collectives, _fsdp_param

import fake_accelerator

# It stands for a part of PyTorch, whose collectives are not the program's own.
__name__ = "torch.fake_collectives"


class _Done:
    """The work of a collective, which has run at once on the caller's stream."""

    def __init__(self):
        self._event = torch.fake.current_stream().record_event()

    def is_completed(self):
        return True

    def wait(self):
        torch.fake.current_stream().wait_event(self._event)


def _on_the_device(collective):
    def call(*args, async_op=False, **options):
        target, source = (*args, *(it for it in options.values() if isinstance(it, torch.Tensor)))[:2]
        if target.is_cpu:
            return collective(*args, async_op=async_op, **options)
        torch.fake.current_stream().launch("a collective", [source], [target])
        others = {name: it for name, it in options.items() if not isinstance(it, torch.Tensor)}
        collective(*(fake_accelerator._relabelled(it, fake_accelerator._CPU) for it in (target, source)), **others)
        return _Done() if async_op else None

    return call


for _name in "all_gather_single", "all_gather_into_tensor", "reduce_scatter_single", "reduce_scatter_tensor":
    if hasattr(torch.distributed, _name):
        setattr(torch.distributed, _name, _on_the_device(getattr(torch.distributed, _name)))
# The device's memory is borrowed, and so can't be resized.
_fsdp_param.free_storage = _fsdp_param.alloc_storage = lambda tensor: None
# This does nothing on CUDA either.
_fsdp_collectives.record_grad_output_stream = lambda tensor, stream: None
