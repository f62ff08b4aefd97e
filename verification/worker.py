"""A training program that records all that it sends and gets. Run it under `instep run`.

Besides its gradients, every try submits a roll call: its identity in a slot of its own, and zeros elsewhere. So each
result says by itself which tries of which workers went into it.
"""

import argparse
import functools
import os
import random
import time
from collections import Counter
from pathlib import Path

import numpy as np

import instep

from . import model
from .record import Recorder

ATTEMPT_BITS = 16
LAG_S = 0.5
FLUSH_CHANCE = 0.005
BORROW_CHANCE = 0.3
MISTAKES = ["shape", "dtype", "op", "missing", "extra", "twice"]


@functools.lru_cache(maxsize=4096)
def tag(worker: str) -> int:
    return model.draw(worker)


def runs(samples) -> list[list[int]]:
    """[3, 4, 9] as [[3, 5], [9, 10]]."""
    found = []
    for sample in samples:
        if found and found[-1][1] == sample:
            found[-1][1] += 1
        else:
            found.append([sample, sample + 1])
    return found


class Trainer:
    def __init__(self, args):
        self.args = args
        self.record = Recorder(args.record)
        self.slot = args.first_slot + int(os.environ.get("LOCAL_RANK", 0))
        self.state = model.new_state(os.urandom(5).hex(), args.bytes)
        self.joining = True
        self.in_commit = False
        self.last_receipt = None
        self.began = time.monotonic()

    def roll(self, result):
        slots = result[model.LANES :]
        return {"roll": self.record.note(slots[slots != 0].tolist()), "probe": model.draw(result.tobytes())}

    def members(self, members):
        return self.record.note([tag(member) for member in members])

    def apply(self, update):
        self.began = time.monotonic()
        self.hang(update.step)
        self.joining |= update.replayed
        onto = self.state["chain"]
        digest = model.apply(self.state, update.step, update)
        self.record.write(
            "apply",
            step=update.step,
            epoch=update.epoch,
            replayed=update.replayed,
            in_commit=self.in_commit,
            onto=onto,
            digest=digest,
            **self.roll(update["roll call"]),
        )

    def run(self):
        args = self.args
        batch = {"global_batch": args.global_batch} if args.global_batch else {"batch": 8}
        callbacks = {"on_commit": self.receipt} if args.advance else {}
        local = ["began", "joining", model._groups]
        until = self.last_step()
        with instep.join(self.state, self.apply, **batch, **callbacks, local=local) as job:
            self.record.worker = tag(job.worker)
            shape = {"tensors": args.tensors, "bytes": args.bytes, "slots": args.slots}
            self.record.write("join", name=job.worker, slot=self.slot, advances=args.advance, **shape)
            number, attempts = 0, Counter()
            for step in job.steps(until=until):
                self.joining |= step.number != number + 1
                number = step.number
                attempts[number] += 1
                if args.borrow == "in steps":
                    self.borrow()
                try:
                    self.step(job, step, attempts[number] - 1)
                except instep.Refused:
                    self.refused(step.refusal)
                except instep.MismatchError as error:
                    self.mismatch(error, raised=True)
                    if job.worker not in error.workers:
                        raise
                if args.borrow:
                    self.borrow()
                if self.is_told("break-borrowed"):
                    self.flip_one_element()
                    break
                if self.is_told("flush-borrowed"):
                    self.flip_one_element()
                    self.record.write("flush", saved=job.flush(), committed=job.committed)
                    self.flip_one_element()
                if self.never_waits():
                    continue
                if args.advance and random.random() < FLUSH_CHANCE:
                    self.record.write("flush", saved=job.flush(), committed=job.committed)
                if random.random() < args.aside:
                    with job.aside():
                        self.record.write("aside")
                        time.sleep(random.random())
            state = {"chain": self.state["chain"], "whole": model.whole_digest(self.state)}
            process = {"slot": self.slot, "pids": [os.getpid(), os.getppid()]}
            self.record.write("end", outcome=job.outcome, until=until, step=job.applied, **state, **process)

    def step(self, job, step, attempt):
        number, chain, samples = step.number, self.state["chain"], runs(step.samples)
        whole = model.whole_digest(self.state) if self.joining or number % 32 == 1 else None
        state = {"chain": chain, "whole": whole, "joining": self.joining}
        state |= {"committed": job.committed} if self.args.advance else {}
        self.record.write("try", step=number, attempt=attempt, samples=samples, **state)
        if self.joining:
            self.began, self.joining = time.monotonic(), False
        lanes = model.lanes_of(self.record.worker, number, attempt, samples, chain)
        roll = np.zeros(model.LANES + self.args.slots, np.int64)
        roll[: model.LANES] = lanes
        roll[model.LANES + self.slot] = self.record.worker << ATTEMPT_BITS | attempt
        handle = step.submit("roll call", roll, "sum")
        work = [
            (name, tensor, group.op)
            for group in model.groups(number, self.args.tensors, self.args.bytes)
            for name, tensor in group.contribution(lanes).items()
        ]
        random.shuffle(work)
        if model.draw("mistake", number) % 60 == 0 and attempt == 0:
            self.maybe_err(step, work)

        time.sleep(self.lag())

        # In most steps nobody looks, so that all can be carried. In the rest one or two do, or everyone.
        share = [0, 0, 0, 0, 0, 0, 1.5 / self.args.slots, 1][model.draw("look", number) % 8]
        look = random.choice(["membership", "wait"]) if random.random() < share else None
        for quarter in range(4):
            time.sleep(max(0, self.began + self.args.compute_ms * (quarter + 3) / 6000 - time.monotonic()))
            for name, tensor, op in work[quarter::4]:
                step.submit(name, tensor, op)
            if quarter == 1 and look:
                if look == "wait":
                    self.record.write("result", **self.roll(handle.wait()))
                self.look(step)

        # One `commit` makes every member wait for the saving, so the two calls are mixed in one stretch of four.
        advances = self.args.advance and (number // 16 % 4 or random.random() < 0.7 or self.never_waits())
        if not (step.advance() if advances else self.commit(step)):
            self.refused(step.refusal)

    def commit(self, step):
        self.in_commit = True
        try:
            receipt = step.commit()
        finally:
            self.in_commit = False
        if receipt and self.args.advance:
            assert receipt == self.last_receipt, f"`commit` gave {receipt}, and `on_commit` {self.last_receipt}"
        elif receipt:
            self.receipt(receipt)
        assert not receipt or receipt.step == step.number, f"`commit` of step {step.number} gave {receipt}"
        return receipt

    def receipt(self, receipt):
        self.last_receipt = receipt
        owed = self.record.note([end for owed in receipt.cursor.owed for end in (owed.start, owed.stop)])
        self.record.write(
            "receipt",
            step=receipt.step,
            epoch=receipt.epoch,
            rank=receipt.rank,
            members=self.members(receipt.members),
            samples=runs(receipt.samples),
            cursor=[receipt.cursor.next, owed],
        )

    def refused(self, reason):
        if isinstance(reason, instep.MismatchError):
            self.mismatch(reason, raised=False)
        else:
            assert isinstance(reason, instep.Refused), f"a step was refused with the reason {reason!r}"
            self.record.write("refused")

    def mismatch(self, error, raised):
        about = {"step": error.step, "epoch": error.epoch, "tensor": error.tensor, "kind": error.kind}
        self.record.write("mismatch", ranks=sorted(error.ranks), raised=raised, **about)

    def never_waits(self) -> bool:
        """While this file exists, no worker makes a call that waits for steps to be saved."""
        return self.is_told("never-wait")

    def is_told(self, flag: str) -> bool:
        return (self.args.record.parent / flag).exists()

    def last_step(self) -> int | None:
        """If this file exists when a worker starts, it has the step after which the loop ends."""
        file = self.args.record.parent / "until"
        return int(file.read_text()) if file.exists() else None

    def hang(self, step):
        """While a file named for its slot exists, a worker hangs in `apply`, and its process lives."""
        flag = self.args.record / f"hang{self.slot}"
        if flag.exists():
            self.record.write("hang", step=step, slot=self.slot)
        while flag.exists():
            time.sleep(0.05)

    def borrow(self):
        """Changes the state for a moment, as a loop does to evaluate averaged weights, and puts the same bits back."""
        if random.random() < BORROW_CHANCE:
            np.invert(self.state["weights"], out=self.state["weights"])
            time.sleep(0.01)
            np.invert(self.state["weights"], out=self.state["weights"])

    def flip_one_element(self):
        """A change that is the same in every worker, and that a sample of the state would miss."""
        self.state["weights"][12_345] ^= 1

    def lag(self) -> float:
        """A file named for its slot makes a worker slow in every step, until the time at which the file is dated."""
        try:
            return LAG_S * (time.time() < (self.args.record / f"slow{self.slot}").stat().st_mtime)
        except FileNotFoundError:
            return 0

    def look(self, step):
        seen = step.membership
        self.record.write("membership", epoch=seen.epoch, rank=seen.rank, members=self.members(seen.members))
        return seen

    def maybe_err(self, step, work):
        """One rank gets one tensor wrong."""
        seen = self.look(step)
        if len(seen.members) < 3 or seen.rank != step.number % len(seen.members):
            return
        kind, (name, tensor, op) = random.choice(MISTAKES), work[0]
        work[:1] = {
            "shape": [(name, tensor.reshape(-1), op)],
            "dtype": [(name, tensor.astype(np.int32 if tensor.dtype == np.float32 else np.float32), op)],
            "op": [(name, tensor, "min" if op == "sum" else "sum")],
            "missing": [],
            "extra": [work[0], ("stray", tensor, op)],
            "twice": [work[0], work[0]],
        }[kind]
        self.record.write("mistake", kind=kind, tensor="stray" if kind == "extra" else name)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record", type=Path, required=True, help="this host's folder, on a disk that no fault hits")
    parser.add_argument("--slots", type=int, required=True, help="the most workers that the job will have")
    parser.add_argument("--first-slot", type=int, default=0, help="this host's; LOCAL_RANK is added")
    parser.add_argument("--tensors", type=int, default=400)
    parser.add_argument("--bytes", type=int, default=4 << 20)
    parser.add_argument("--compute-ms", type=float, default=300)
    parser.add_argument("--global-batch", type=int)
    # Tests steps that are saved in the background. It is off because `commit` gives each receipt in its own step, which
    # is simpler to judge. Turn it on for a second run. The gain was not measured. See journal/saving-behind.md.
    parser.add_argument("--advance", action="store_true", help="end most steps with `advance`, not `commit`")
    # These two test workers that step aside, and loops that borrow the state. They are off because a plain loop does
    # neither. Turn them on after a change to those rules. The gains were not measured. See journal/outside-check.md.
    parser.add_argument("--aside", type=float, default=0, help="the chance of stepping aside after a step")
    parser.add_argument("--borrow", choices=["between steps", "in steps"], help="change the state, and put it back")
    trainer = Trainer(parser.parse_args())
    try:
        trainer.run()
    except Exception as error:
        trainer.record.write("error", error=repr(error))
        raise


if __name__ == "__main__":
    main()
