"""Two workers train under Lightning. `training_step` divides its loss by a count that `trainer.strategy.reduce` has
averaged over the ranks, as detectors do with their boxes. There is no fault.

Today: each worker gets its own count back, and the job finishes with other weights than under DDP. Nothing warns.

Right: it trains as under DDP, or gets a `UsageError` as `all_gather` does (D105, B9).

Cause: `InstepStrategy.reduce` in lightning/_strategy.py returns its argument unless it is called between two steps.

Control: the loss is divided by a constant.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main


def run(lab):
    habit = "none" if CONTROL else "reduces"
    loopback = {"MASTER_ADDR": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo"}
    stock = start_stock(lab, "p2311_hooks.py", HABIT=habit, RANKS=2, **loopback)
    machine = lab.alone("machine", workers=2, program="p2311_hooks.py", HABIT=habit, WORKERS=2, PACE=0.3)
    await_stock(stock)
    if is_refused(machine):
        return
    ours, theirs = (lab.notes("ends", [it])[0]["weights"] for it in (machine, stock))
    gap = max(abs(a - b) for a, b in zip(ours, theirs, strict=True))
    expect(gap < 1e-4, f"the weights differ from those under DDP by up to {gap:.3f}")


main(run)
