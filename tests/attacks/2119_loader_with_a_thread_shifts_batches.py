"""Two workers train one pass through a `DataLoader` whose `__iter__` fetches ahead in a thread, like the common
`DataLoaderX`. There is no fault.

Today: some steps get another step's batch. The job finishes with 0, and with items that were trained twice or never.

Right: each item once in each pass, also with a loader that fetches ahead (D77), or a `UsageError`.

Cause: `Sampler._steps` in python/instep/torch/_sampler.py compares positions only before it fetches the batch, and only
if `_ordered` is not empty. The thread adds its guesses to that at any time.

Control: the stock loader.
"""

from lib_1301 import is_refused, run

from harness import expect, main


def one_pass(lab):
    if is_refused(run(lab, "p2119_background_loader.py", workers=2)):
        return
    counts = lab.notes("ends")[0]["counts"]
    expect(set(counts) == {1}, f"in one pass, {counts.count(0)} items were never trained and {counts.count(2)} twice")


main(one_pass)
