"""A loop that masks the rows of `from_tokens` in place, after it has copied them as labels. With SOUND=1 it masks the
copy.

The worker with LOCAL_RANK 1 is killed in step 5, when the other has read its rows.
"""

import os
import signal
import time

import numpy as np
from notes import LAB, note, setting

import instep
from instep.data import from_tokens

MASK, sizes = 0, {"global_batch": 16, "micro_batch": 8}
data = from_tokens(LAB / "tokens.npy", 8, window=64, **sizes)
state = {"masked_labels": np.zeros(1, np.int64)}


def apply(update):
    state["masked_labels"] += update["masked_labels"]


def example(position):
    tokens = data[position]
    labels = tokens.copy()
    if setting("SOUND") == "1":
        tokens, labels = labels, tokens
    tokens[position % 8] = MASK
    return tokens, labels


with instep.join(state, apply, **sizes) as job:
    for step in job.steps(until=10):
        if step.number == 5 and os.environ["LOCAL_RANK"] == "1":
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)
        step.submit("masked_labels", np.array([sum(MASK in labels for _, labels in map(example, step.samples))]), "sum")
        step.advance()
    note("ends", outcome=job.outcome, masked_labels=state["masked_labels"].item())
