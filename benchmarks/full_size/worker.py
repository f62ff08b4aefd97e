"""The training program. It appends what it does to a file, a line of JSON for each event."""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import instep

from . import model

#: `apply` works in blocks that fit in the cache, and so needs no memory beside the state.
BLOCK = 1 << 20
THREADS = 8


def main(events: Path, host: str, scale: float, compute_s: float, until: int) -> None:
    def record(event: str, **fields: Any) -> None:
        line = {"time": time.time(), "host": host, "pid": os.getpid(), "event": event, **fields}
        with events.open("a") as file:
            file.write(json.dumps(line) + "\n")

    # Only the workers that may found the job have the initial state. Every other one must get all of it from the job.
    is_founder = os.environ["LOCAL_RANK"] == "0" and '"joined"' not in events.read_text()
    record("started")
    sizes, threads = model.sizes(scale), ThreadPoolExecutor(THREADS)
    state = {f"{part}.{name}": np.zeros(size, np.float32) for name, size in sizes.items() for part in model.PARTS}
    if is_founder:
        list(threads.map(lambda key: model.fill(state[key], model.pattern(key[2:], 0)), state))

    def apply(update: instep.Update) -> None:
        def apply_tensor(name: str, result: model.Array) -> None:
            arrays = [result, *(state[f"{part}.{name}"] for part in model.PARTS)]
            scratch = np.empty(min(BLOCK, sizes[name]), np.float32)
            for start in range(0, sizes[name], BLOCK):
                gradient, w, m, v = (array[start : start + BLOCK] for array in arrays)
                m *= np.float32(0.9)
                m += gradient
                v += np.multiply(gradient, gradient, out=scratch[: len(m)])
                w -= np.multiply(m, np.float32(0.001), out=scratch[: len(m)])

        began = time.monotonic()
        list(threads.map(apply_tensor, sizes, [update[name] for name in sizes]))
        record("applied", step=update.step, replayed=update.replayed, seconds=time.monotonic() - began)

    def compute(step: instep.Step) -> None:
        """The gradients come evenly over the last two thirds of the time, as in a backward pass."""
        began, weight, done = time.monotonic(), model.weight(step.samples), 0
        for name, size in reversed(sizes.items()):
            time.sleep(max(0, began + compute_s * (1 + 2 * done / sum(sizes.values())) / 3 - time.monotonic()))
            buffer = step.buffer(name, (size,), op="sum")
            model.fill(buffer.array, model.pattern(name, step.number) * weight)
            buffer.submit()
            done += size
        record("computed", step=step.number, seconds=time.monotonic() - began)

    def on_commit(receipt: instep.Receipt) -> None:
        record("receipt", step=receipt.step, members=len(receipt.members), samples=list(receipt.samples))

    def check(step: int) -> None:
        began = time.monotonic()
        wrong, compared = model.wrong_elements(state.__getitem__, scale, step)
        record("checked", step=step, wrong=wrong, compared=compared, seconds=time.monotonic() - began)

    with instep.join(state, apply, global_batch=model.GLOBAL_BATCH, on_commit=on_commit) as job:
        record("joined", step=job.applied)
        for count, step in enumerate(job.steps(until=until)):
            record("offered", step=step.number)
            if count == 0:
                check(step.number - 1)
            compute(step)
            step.advance()
        check(job.applied)
        record("ended", step=job.applied, outcome=job.outcome)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], float(sys.argv[3]), float(sys.argv[4]), int(sys.argv[5]))
