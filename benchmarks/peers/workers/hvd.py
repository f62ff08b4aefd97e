"""Horovod, with a name for each tensor or with fused buffers, and elastic when faults are due."""

import os

import horovod.torch as hvd
import torch
from horovod.common.elastic import State

from peers.workers.work import Work


def train(work: Work, state: State | None) -> None:
    flat = torch.from_numpy(work.gradient)
    tensors = [flat[start:end] for start, end in zip(work.offsets, work.offsets[1:], strict=False)]
    groups = work.groups(work.tuning["bucket_share"])
    work.begin()
    while True:
        handles = []
        for group in work.backward(groups):
            name = str(group.tensors.start)
            if work.tuning["submit"] == "fused":
                handles.append(hvd.allreduce_async_(flat[group.elements], name=name, op=hvd.Sum))
            elif work.tuning["submit"] == "grouped":
                ready = [tensors[i] for i in group.tensors]
                handles.append(hvd.grouped_allreduce_async_(ready, name=name, op=hvd.Sum))
            else:
                for i in reversed(group.tensors):
                    handles.append(hvd.allreduce_async_(tensors[i], name=str(i), op=hvd.Sum))
        for handle in handles:
            hvd.synchronize(handle)
        work.apply(hvd.size(), 1 / hvd.size())
        if state is not None:
            state.commit()


class Elastic(State):  # type: ignore[misc]
    """Only a finished all-reduce changes the state, so there is nothing to save or roll back."""

    def __init__(self, work: Work) -> None:
        super().__init__(bcast_object=hvd.broadcast_object, get_rank=hvd.rank)
        self.work = work

    def save(self) -> None:
        pass

    def restore(self) -> None:
        pass

    def reset(self) -> None:
        pass

    def sync(self) -> None:
        steps = hvd.allgather(torch.tensor([self.work.step]), name="steps")
        self.work.step = int(steps.max())
        hvd.broadcast_(torch.from_numpy(self.work.state), int(steps.argmax()), name="state")


def main() -> None:
    if name := os.environ.get("HOROVOD_HOSTNAME"):  # see `HorovodOnGloo.list_hosts`
        os.environ["PEERS_HOST"] = str(name.rpartition(".")[2].count("0"))
    work = Work()
    hvd.init()
    if work.workload.faults:
        hvd.elastic.run(lambda state: train(work, state))(Elastic(work))
    else:
        train(work, None)


if __name__ == "__main__":
    main()
