"""A worker whose every result can be checked exactly from outside, and that check. Fault tests share them.

A member's tensors are a function of who it is, its samples and its state. So a sum that misses a member, counts one
twice, or holds a contribution from another step or epoch is not the one that the receipts imply.
"""

import collections
import itertools
import os
import random
import signal
import time
import zlib

import numpy as np

import instep
from harness import await_flag, first_to, flagged, host_name, local_rank, log

MODULUS = 2**31 - 1


def seed_of(worker: str, samples: list[int], chain: int) -> int:
    return zlib.crc32(repr((worker, samples, chain)).encode())


def next_chain(chain: int, total: int) -> int:
    return (chain * 31 + total) % MODULUS


def train(tensors=20, compute_s=0.02, until=None, tie=False):
    """Steps until the flag `stop` is set."""
    patterns = {f"t{index}": np.arange(1 + index * 37 % 300) + index + 1 for index in range(tensors)}
    state = {"chain": 0, "stop": False}

    def apply(update):
        total = int(update["t0"][0])
        assert len(update) == tensors + 1
        for name, pattern in patterns.items():
            assert np.array_equal(update[name], pattern * total), f"{name} of step {update.step} is another sum"
        state.update(chain=next_chain(state["chain"], total), stop=bool(update["stop"]))
        log("applied", step=update.step, total=total, chain=state["chain"])

    with instep.join(state, apply, batch=2) as job:
        for step in job.steps(until):
            if state["stop"]:
                break
            log("offered", worker=job.worker, step=step.number, samples=step.samples)
            if tie:
                log("tied", worker=job.worker, step=step.number, epoch=step.membership.epoch)
            seed = seed_of(job.worker, step.samples, state["chain"])
            for done, name in enumerate(random.sample(list(patterns), tensors)):
                step.submit(name, patterns[name] * seed, "sum")
                if done % max(1, tensors // 20) == 0:
                    time.sleep(compute_s / min(tensors, 20))
                if done == tensors * 9 // 10:
                    _obey_orders(job.worker, step.number)
            step.submit("stop", int(flagged("stop")), "max")
            if receipt := step.commit():
                owed = [sample for samples in receipt.cursor.owed for sample in samples]
                fields = {name: getattr(receipt, name) for name in ("step", "epoch", "rank", "members", "samples")}
                log("receipt", worker=job.worker, next=receipt.cursor.next, owed=owed, **fields)
                if state["stop"]:
                    break
            else:
                log("refused", worker=job.worker, step=step.number)


def order(cluster, action: str, host, victim: int | str):
    """Has a local rank, or the whole "host", `kill`, `pause` or `stall` itself near the end of its next step."""
    before = len(cluster.events("fault"))
    cluster.flag(f"{action} {host.name} {victim}")
    return cluster.wait_events("fault", before + 1)[before]


def _obey_orders(worker: str, number: int) -> None:
    for action, victim in itertools.product(("kill", "pause", "stall"), (local_rank(), "host")):
        flag = f"{action} {host_name()} {victim}"
        if flagged(flag) and first_to(f"{flag}, obeyed"):
            log("fault", worker=worker, step=number)
            if action == "stall":
                await_flag("go on")
            else:
                pids = [os.getppid(), os.getpid()] if victim == "host" else [os.getpid()]
                for pid in pids:
                    os.kill(pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)


def check(cluster) -> dict:
    """Checks every logged result and cursor, and returns one receipt for each step."""
    receipts, applied = collections.defaultdict(list), collections.defaultdict(set)
    for receipt in cluster.events("receipt"):
        receipts[receipt.step].append(receipt)
    for event in cluster.events("applied"):
        applied[event.step].add((event.total, event.chain))
    samples = {(event.step, event.worker): event.samples for event in cluster.events("offered")}
    assert sorted(receipts) == list(range(1, max(applied) + 1))

    chain, consumed = 0, []
    for number in sorted(receipts):
        first = receipts[number][0]
        for receipt in receipts[number]:
            assert (receipt.epoch, receipt.members) == (first.epoch, first.members), f"step {number} has two epochs"
            assert (receipt.next, receipt.owed) == (first.next, first.owed)
            assert (receipt.members[receipt.rank], receipt.samples) == (receipt.worker, samples[number, receipt.worker])
        total = sum(seed_of(member, samples[number, member], chain) for member in first.members)
        chain = next_chain(chain, total)
        assert applied[number] == {(total, chain)}, f"step {number} is not the sum over its members"
        consumed += [sample for member in first.members for sample in samples[number, member]]
        assert sorted(consumed + first.owed) == list(range(first.next)), f"the cursor is wrong after step {number}"
    return {number: receipts[number][0] for number in sorted(receipts)}
