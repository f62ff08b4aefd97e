"""Notices a GAN whose generator's loss adds to the discriminator's gradient.

A plain loop steps the discriminator before it computes that loss, so the addition does no harm. Here all optimizers are
stepped at the end, and the discriminator would be trained on both losses. A loop with several losses may mean just
that, so it is a warning.
"""

import warnings

import torch


class Passes:
    """Which backward passes of one step have reached which optimizers."""

    def __init__(self) -> None:
        self._first: dict[int, int] = {}
        """By optimizer, the first pass that gave it a gradient."""
        self._repeats: set[tuple[int, int]] = set()
        """Each optimizer and pass in which a gradient was added to an earlier one."""

    def clear(self) -> None:
        self._first.clear()
        self._repeats.clear()

    def note(self, optimizer: int, *, is_repeated: bool) -> None:
        """Called from a hook, for a gradient of this optimizer."""
        number = torch._C._current_graph_task_id()
        self._first.setdefault(optimizer, number)
        if is_repeated:
            self._repeats.add((optimizer, number))

    def warn_of_leak(self) -> None:
        for earlier, began in self._first.items():
            for later, number in self._first.items():
                if began < number and (earlier, number) in self._repeats:
                    warnings.warn(
                        f"the first backward() that reached optimizer {later} also added to the gradients of optimizer "
                        f"{earlier}, which is stepped only in advance(). If that is a GAN's discriminator, freeze it "
                        "with requires_grad_(False) while the generator's loss is computed",
                        stacklevel=5,
                    )
