"""The context in which the state is changed. It is the same in a live step and in a replay.

A live `apply` runs inside whatever the loop has entered around `advance`, and a replay runs outside all of that.
PyTorch's autocast would make the two round differently, and its inference mode would leave tensors in the state that a
later step may not write to. PyTorch is not imported here, since a program that lacks it is in none of its contexts.
"""

import contextlib
import sys
from collections.abc import Iterator


class ApplyContext:
    """Turns autocast and inference mode off, and sets the gradient mode to what it was when the worker joined."""

    def __init__(self) -> None:
        torch = sys.modules.get("torch")
        self._is_grad_enabled = torch is None or torch.is_grad_enabled()

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        torch = sys.modules.get("torch")
        if torch is None:
            yield
            return
        try:
            # PyTorch has no public way to turn autocast off for every kind of device.
            with torch.inference_mode(False), torch._C._DisableAutocast():
                with torch.set_grad_enabled(self._is_grad_enabled):
                    yield
        finally:
            # An autocast block that outlasts the step would go on using its copies of the old weights.
            torch.clear_autocast_cache()
