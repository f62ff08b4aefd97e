"""A second host joins a DiLoCo job. Its inner optimizer has another weight decay in a group, or it freezes a layer.

Right: it is refused, as docs/diloco.md and the changelog say (B9). The controls' hosts are alike, and must train.
"""

from harness import CONTROL, expect, main
from lib_7606 import join_second


def expect_refusal(lab, what, **others):
    second, together = join_second(lab, {}, {} if CONTROL else others)
    if CONTROL:
        expect(together, f"the second host has ended: {second.complaints()[-1:]}")
    else:
        expect(not together, f"{together} committed steps have the local steps of a host with {what}")


def another_decay(lab):
    expect_refusal(lab, "a weight decay of 10, and of one with 0.01", DECAY=10)


def frozen_layer(lab):
    expect_refusal(lab, "a frozen layer, and of one that trains it", FREEZES=1)


main(another_decay, frozen_layer)
