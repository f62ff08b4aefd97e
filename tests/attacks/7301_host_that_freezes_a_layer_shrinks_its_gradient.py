"""A job trains all of its layers. A second host joins whose program freezes the first layer before `join`.

Right: that host is refused, or each step gives the layer the gradient of all of its samples, or none (B9, D71).
The control's second host freezes nothing.
"""

import math

from harness import CONTROL, expect, main, need

PROGRAM = "p7301_frozen.py"


def run(lab):
    lab.new_job("--store", lab.store)
    first = lab.host("first", program=PROGRAM)
    need(lambda: lab.newest() > 5, "some steps")
    second = lab.host("second", program=PROGRAM, FREEZE=int(not CONTROL))
    need(lambda: second.ended() or len(lab.steps([second])) > 150, "the second host to train or to be refused")
    expect(not (CONTROL and second.ended()), f"the second host has ended: {second.complaints()[-1:]}")
    receipts = [it for it in lab.notes("receipts", [first]) if it["got"] is not None]
    shares = [it["got"] / it["right"] for it in receipts if not math.isclose(it["got"], it["right"], rel_tol=1e-6)]
    expect(
        not shares,
        f"{len(shares)} committed steps gave the layer a wrong gradient, with {sum(shares) / (len(shares) or 1):.0%} "
        f"of the right norm, and the hosts complained {len(first.complaints() + second.complaints())} times",
    )


main(run)
