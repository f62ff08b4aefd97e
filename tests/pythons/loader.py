"""One pass of a data set through a `DataLoader` with two processes. The first worker is killed in step 4."""

import os
import signal
import sys
from pathlib import Path

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards


def read(shard, start):
    return range(16 * shard + start, 16 * shard + 16)


def note_process(_):
    Path(f"loader.{os.getpid()}").touch()


def train(method):
    data, model = Shards([16, 16], read), torch.nn.Linear(1, 1)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=4) as job:
        sampler = data.sampler(job)
        options = {"num_workers": 2, "multiprocessing_context": method, "worker_init_fn": note_process}
        for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler, **options), until=8):
            model(batch[:, None].float()).mean().backward()
            if step.number == 4 and not Path("died").exists():
                Path("died").touch()
                os.kill(os.getpid(), signal.SIGKILL)
            if step.commit():
                with open("trained", "a") as file:
                    print(*batch.tolist(), file=file)


if __name__ == "__main__":
    train(sys.argv[1])
