"""When each parameter last had a gradient on any worker. It is part of the state, so all workers know the same.

Every member must submit the same tensors. A loop may freeze a parameter after computing its gradient, as a GAN does.
A worker that has no samples then has neither a gradient nor `requires_grad` to tell it that the others will submit one.
"""

from typing import Any

import numpy as np

from ..._arrays.tensors import Array
from .._checks.passes import History

# A frozen parameter costs the traffic of its zeros for this many steps after its last gradient.
_RECENT_STEPS = 100


class Usage:
    def __init__(self, parameters: int) -> None:
        self._last_step = np.zeros(parameters, np.int64)
        self.passes = History()
        self.has_stepped = False
        """Whether the optimizers have, in a step that is not of format 4."""

    def record(self, step: int, used: Array) -> None:
        self._last_step[used != 0] = step

    def has_trained(self) -> bool:
        """Whether any step of the job has had a gradient."""
        return bool(self._last_step.any())

    def had_gradients_in(self, step: int) -> Array:
        return self._last_step >= max(1, step)

    def recent(self, step: int) -> Array:
        """For each parameter, whether it had a gradient shortly before `step`."""
        return self._last_step >= max(1, step - _RECENT_STEPS)

    def state_dict(self) -> dict[str, Any]:
        passes = self.passes.state_dict()
        state: dict[str, Any] = {"last_step": self._last_step} | ({"passes": passes} if passes.size else {})
        return state | ({"has_stepped": True} if self.has_stepped else {})

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._last_step = state["last_step"]
        self.has_stepped = state.get("has_stepped", False)
        self.passes.load_state_dict(state.get("passes", np.empty(0)))
