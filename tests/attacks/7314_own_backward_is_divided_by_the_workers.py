"""A Trainer's own `training_step` calls `loss.backward()`. It has an accumulation of two, and two workers.

Right: the gradient is that of the same script under the stock Trainer (D105), or the script is refused.
The control calls `self.accelerator.backward(loss)`.
"""

from harness import CONTROL, main
from lib_7314 import compare


def run(lab):
    compare(lab, {}, OVERRIDE="accelerator" if CONTROL else "backward", SIZE=4, ACCUMULATION=2)


main(run)
