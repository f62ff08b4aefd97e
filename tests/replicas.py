"""Workers' copies of a state in one process, with no job. What they save and load is what real workers do.

A program is a function that returns a state, a function of the step's number that changes it, and perhaps a `local`.
"""

import json

import pytest

import instep
from instep import _native
from instep._replica import Replica

STEPS = 7


class Worker:
    def __init__(self, program):
        self.state, apply, *local = program()
        self._replica = Replica(self.state, lambda update: apply(update.step), *local)
        self.snapshot()

    def snapshot(self):
        return _native.image_of(self._replica)

    def load(self, snapshot):
        self._replica.restore(*snapshot)
        self.check_has(snapshot)

    def apply(self, step, is_format_4=False):
        self._replica.apply(instep.Update(step, 1, False), is_format_4)

    def check_has(self, snapshot):
        """This is what the hashes compare."""
        ours, theirs = (
            [*texts, [array.tobytes() for array in arrays]] for *texts, arrays in (self.snapshot(), snapshot)
        )
        assert ours == theirs


def snapshots_of(program):
    """That of each step, from step 0 on."""
    veteran = Worker(program)
    snapshots = [veteran.snapshot()]
    for step in range(1, STEPS + 1):
        veteran.apply(step)
        snapshots.append(veteran.snapshot())
    return snapshots


def check_exact(program, newcomer=None):
    """A new worker, and one that has taken a step of its own, can load any step and then gets every later hash.

    Returns the last state of each.
    """
    snapshots, states = snapshots_of(program), []
    for loaded, snapshot in enumerate(snapshots):
        for steps_before in range(min(loaded, 1) + 1):
            worker = Worker(newcomer or program)
            for step in range(1, steps_before + 1):
                worker.apply(step)
            worker.load(snapshot)
            for step in range(loaded + 1, STEPS + 1):
                worker.apply(step)
                worker.check_has(snapshots[step])
            states.append(worker.state)
    assert _values(snapshots[-1]) == _values(_after_a_plain_loop(program))
    return states


def _after_a_plain_loop(program):
    state, apply, *_ = program()
    worker = Worker(lambda: (state, id))
    for step in range(1, STEPS + 1):
        apply(step)
    return worker.snapshot()


def _values(snapshot):
    meta, sharing, names, arrays = snapshot
    tree = {key: node for key, node in json.loads(meta).items() if key not in ("kept", "ties")}
    return tree, sharing, names, [array.tobytes() for array in arrays]


def refusal_of(program):
    """The error that a worker gets without any load."""
    with pytest.raises(instep.UsageError) as error:
        snapshots_of(program)
    return str(error.value)
