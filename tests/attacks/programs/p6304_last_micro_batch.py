"""A script from DDP accumulates gradients. If TRIGGER is set, it asks its wrapper to synchronise in the last
micro-batch.
"""

import os

import torch

from p6301_common import PLAIN, TRIGGER, new_model, summed_loss, tokens_in, train

model = new_model(is_sharded=False)
wrapped = model if PLAIN else torch.nn.parallel.DistributedDataParallel(model)


def compute(wrapped, samples):
    for sample in samples:
        if TRIGGER:
            wrapped.require_backward_grad_sync = sample == samples[-1]
        (summed_loss(wrapped, [sample]) / tokens_in(samples)).backward()


train(wrapped, torch.optim.SGD(model.parameters(), 0.05), compute, local_edits=os.environ.get("LOCAL_EDITS") == "True")
