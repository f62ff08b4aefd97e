"""A Lightning script from DDP adds up its validation's counts for each class, by `self.all_gather(counts).sum(0)`.
There are two workers and no fault.

Today: that adds up the classes, so a balanced accuracy of 0.5 becomes 0.75. There is no warning.

Right: the result is DDP's (D105, D117), or the call is refused.

Cause: `InstepStrategy.all_gather` is that of a single device, which adds no first dimension. DDP's does.

Control: the strategy has `gather_dim=True`.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main

PROGRAM = "p3915_gathers_in_validation.py"


def run(lab):
    settings = {"GATHER_DIM": 1} if CONTROL else {}
    await_stock(stock := start_stock(lab, PROGRAM, GLOO_SOCKET_IFNAME="lo", **settings))
    job = lab.alone("job", "--min-workers", 2, workers=2, program=PROGRAM, **settings)
    if not is_refused(job):
        theirs, ours = (lab.notes("accuracies", [each])[0]["value"] for each in (stock, job))
        expect(ours == theirs, f"the gathered accuracy is {ours}, and {theirs} under DDP")


main(run)
