"""Workers' copies of a PyTorch state in one process, with no job. What they save and load is what real workers do."""

import numpy as np

from instep import _native
from instep._arrays.tensors import from_torch
from instep._replica import Replica
from instep.torch._program.wire import GRADIENT, LEFT, LOOP, USED
from instep.torch._update.replica import Training
from instep.torch._update.stepping import Stepping


class _Update(dict):
    replayed = False


class Worker:
    def __init__(self, model, optimizers, extra_state=None, local=()):
        self._training = Training(
            model, Stepping(optimizers), extra_state=extra_state or {}, on_apply=None, local=local
        )
        self._replica = Replica(self._training, self._training.apply)
        self._applied = 0
        self.snapshot()

    def snapshot(self):
        return self._applied, _native.image_of(self._replica)

    def load(self, snapshot):
        self._applied, image = snapshot
        self._replica.restore(*image)
        assert hashed(self.snapshot()) == hashed(snapshot)

    def take_steps(self, count, compute):
        """Returns the snapshot after them."""
        for _ in range(count):
            compute()
            self._training.guard.check()
            parameters = self._training.parameters
            update = _Update({GRADIENT + name: from_torch(each.grad, name) for name, each in parameters.items()})
            update[USED] = np.array([[row == 0] * len(parameters) for row in range(3)], np.int32)
            update[LEFT] = update[LOOP] = np.zeros(1, np.int32)
            update.step = self._applied = self._applied + 1
            self._replica.apply(update)
        return self.snapshot()


def hashed(snapshot):
    """What the hashes compare."""
    *texts, arrays = snapshot[1]
    return [*texts, [array.tobytes() for array in arrays]]
