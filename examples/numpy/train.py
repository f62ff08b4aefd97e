"""Fits a line. Run it with `instep run --workers 4 -- python train.py`, and kill any worker that you like."""

import numpy as np

import instep

x = np.random.default_rng(0).normal(size=(10_000, 3))
y = x @ [2.0, -1.0, 0.5]
state = {"w": np.zeros(3)}


def apply(update):
    state["w"] -= 0.05 * update["w"]


def report(receipt):
    """Runs once the step is saved. By then the state may be a few steps further."""
    if receipt.rank == 0 and receipt.step % 50 == 0:
        print(f"step {receipt.step}, {len(receipt.members)} workers: w = {state['w'].round(3)}")


with instep.join(state, apply, batch=8, on_commit=report) as job:
    for step in job.steps(until=300):
        rows = np.array(step.samples) % len(x)
        step.submit("w", x[rows].T @ (x[rows] @ state["w"] - y[rows]) / len(rows))
        step.advance()
