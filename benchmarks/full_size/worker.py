"""The training program. It appends what it does to a file, a line of JSON for each event."""

import json
import os
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

import instep

from . import model

#: `apply` works in blocks that fit in the cache, and so needs no memory beside the state.
BLOCK = 1 << 16


def main(events: Path, scale: float, until: int) -> None:
    def record(event: str, **fields: Any) -> None:
        with events.open("a") as file:
            file.write(json.dumps({"time": time.time(), "pid": os.getpid(), "event": event, **fields}) + "\n")

    # Only the very first worker has the initial state. Every other one must get all of it from the job.
    is_founder = os.environ["LOCAL_RANK"] == "0" and '"joined"' not in events.read_text()
    record("started")
    sizes = model.sizes(scale)
    state = {f"{part}.{name}": np.zeros(size, np.float32) for name, size in sizes.items() for part in model.PARTS}
    if is_founder:
        for key, array in state.items():
            model.fill(array, model.pattern(key[2:], 0))

    def apply(update: instep.Update) -> None:
        began = time.monotonic()
        for name, size in sizes.items():
            arrays = [update[name], *(state[f"{part}.{name}"] for part in model.PARTS)]
            for start in range(0, size, BLOCK):
                gradient, w, m, v = (array[start : start + BLOCK] for array in arrays)
                m *= np.float32(0.9)
                m += gradient
                v += gradient * gradient
                w -= m * np.float32(0.001)
        record("applied", step=update.step, replayed=update.replayed, seconds=round(time.monotonic() - began, 1))

    def on_commit(receipt: instep.Receipt) -> None:
        record("receipt", step=receipt.step, members=len(receipt.members), samples=list(receipt.samples))

    def check(step: int) -> None:
        wrong, compared = model.wrong_elements(state.__getitem__, scale, step)
        record("checked", step=step, wrong=wrong, compared=compared)

    with instep.join(state, apply, global_batch=model.GLOBAL_BATCH, on_commit=on_commit) as job:
        record("joined", step=job.applied)
        for count, step in enumerate(job.steps(until=until)):
            record("offered", step=step.number)
            if count == 0:
                check(step.number - 1)
            weight = model.weight(step.samples)
            for name, size in reversed(sizes.items()):
                buffer = step.buffer(name, (size,), op="sum")
                model.fill(buffer.array, model.pattern(name, step.number) * weight)
                buffer.submit()
            # An array that is kept would make the next step use other shared memory.
            del buffer
            step.advance()
        check(job.applied)
        record("ended", step=job.applied, outcome=job.outcome)


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3]))
