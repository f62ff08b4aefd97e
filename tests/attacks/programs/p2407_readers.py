"""One pass over a generator whose shards are objects. They keep their options as `args`, unless SOUND is 1."""

import argparse

import datasets
import numpy as np
from notes import setting

import instep
import instep.data


class Reader:
    def __init__(self, args):
        setattr(self, "options" if setting("SOUND") == "1" else "args", args)
        self.rows = range(args.rows)


def generate(readers):
    return ({"x": row} for reader in readers for row in reader.rows)


def apply(update):
    state["w"] += update["w"]


state, readers = {"w": np.zeros(1)}, [Reader(argparse.Namespace(rows=16)) for _ in range(4)]
stream = datasets.IterableDataset.from_generator(generate, gen_kwargs={"readers": readers})
data = instep.data.from_huggingface(stream, global_batch=8)
with instep.join(state, apply, samples=len(data), global_batch=8) as job:
    for step in job.steps():
        step.submit("w", np.array([sum(data[position]["x"] for position in step.samples)], float))
        step.advance()
