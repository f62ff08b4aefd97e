"""A Lightning script holds the first 16 of 48 items out, with a `SubsetRandomSampler` over the others. Its data set is
one of `instep.data`. There is no fault.

Today: the job trains on all items that were held out, and never on 16 of the others. There is no warning.

Right: it trains on the sampler's items, as stock Lightning does with the same data set (D105, D197), or is refused.

Cause: `StepLoader._stock_order` in _trainers/loader.py takes only the length of any sampler over `Shards`.

Control: the data set is a `range`.
"""

from lib_1401 import await_stock, start_stock
from lib_3905 import PROGRAM, result_of

from harness import CONTROL, expect, main


def run(lab):
    habit = "hold out of a list" if CONTROL else "hold out of shards"
    await_stock(start_stock(lab, PROGRAM, HABIT=habit))
    wanted = set(lab.notes("results")[0]["items"])
    if job := result_of(lab, "job", HABIT=habit):
        extra, missed = set(job["items"]) - wanted, wanted - set(job["items"])
        expect(not extra | missed, f"it trains on held-out items ({len(extra)}), and misses others ({len(missed)})")


main(run)
