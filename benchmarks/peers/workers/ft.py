"""One host of torchft. Each worker is a replica group of its own, so a fault takes no others along."""

import multiprocessing
import os
from datetime import timedelta
from multiprocessing.connection import wait

import torch
import torch.distributed as dist
import torchft

from peers.workers.work import Work


def train() -> None:
    work = Work()
    state, flat = torch.from_numpy(work.state), torch.from_numpy(work.gradient)
    groups = work.groups(work.tuning["bucket_share"])
    timeout = timedelta(seconds=work.tuning["timeout_s"])
    store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)  # type: ignore[attr-defined]
    manager = torchft.Manager(
        pg=torchft.ProcessGroupGloo(timeout),
        load_state_dict=lambda saved: state.copy_(saved["state"]),
        state_dict=lambda: {"state": state},
        min_replica_size=1,
        timeout=timeout,
        quorum_timeout=timedelta(minutes=10),
        connect_timeout=timedelta(seconds=work.tuning["connect_timeout_s"]),
        rank=0,
        world_size=1,
        store_addr="127.0.0.1",
        store_port=store.port,
        replica_id=f"worker_{os.getpid()}",
        hostname="127.0.0.1",
        heartbeat_interval=timedelta(milliseconds=work.tuning["heartbeat_ms"]),
        init_sync=False,
    )
    while True:
        manager.start_quorum()
        pending = [
            manager.allreduce(flat[group.elements], reduce_op=dist.ReduceOp.SUM) for group in work.backward(groups)
        ]
        for reduction in pending:
            reduction.wait()
        if manager.should_commit():
            work.step, members = manager.current_step() - 1, manager.num_participants()
            work.apply(members, 1 / members, manager.is_participating())
        else:
            work.begin()


def main() -> None:
    """Forks the workers, as torchrun is told to, and restarts any that fails."""
    fork = multiprocessing.get_context("fork")
    workers: list[multiprocessing.process.BaseProcess] = []
    while True:
        workers = [worker for worker in workers if worker.is_alive()]
        while len(workers) < int(os.environ["PEERS_WORKERS"]):
            workers.append(fork.Process(target=train))
            workers[-1].start()
        wait([worker.sentinel for worker in workers])


if __name__ == "__main__":
    main()
