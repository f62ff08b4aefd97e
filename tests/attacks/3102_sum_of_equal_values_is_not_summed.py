"""Two workers train under Lightning. `training_step` counts the step's samples with `strategy.reduce(n, "sum")`, as
scripts count tokens, and warms its loss up by that count. All batches have the same size. There is no fault.

Today: the sum of 4 and 4 is 4, and the job finishes with other weights than under DDP. Nothing warns.

Right: it trains as under DDP, or gets a `UsageError` as it does when the values differ (D105, B9).

Cause: `BatchCollectives` in lightning/_collectives.py gives each worker its own value back if all are equal. That is
right for a mean, a minimum and a maximum, and `InstepStrategy.reduce` does not tell it the operation.

Control: it makes no such call.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main


def run(lab):
    op = "" if CONTROL else "sum"
    stock = start_stock(lab, "p3102_sum.py", OP=op, MASTER_ADDR="127.0.0.1", GLOO_SOCKET_IFNAME="lo")
    machine = lab.alone("machine", "--min-workers", 2, workers=2, program="p3102_sum.py", OP=op)
    await_stock(stock)
    if is_refused(machine):
        return
    ours, theirs = (lab.notes("ends", [it])[0]["weights"] for it in (machine, stock))
    counts = [lab.notes("counts", [it])[0]["count"] for it in (machine, stock)]
    gap = max(abs(a - b) for a, b in zip(ours, theirs, strict=True))
    expect(gap < 1e-4, f"the weights differ from those under DDP by up to {gap:.3f}; the two counted {counts}")


main(run)
