"""Two workers take one pass over `Shards` with a `window`. One is killed, and the survivor cuts its larger share into
micro-batches with `np.array_split`, so that its positions are now NumPy's integers.

Today: `data[np.int64(p)]` is another item than `data[p]`. So the job finishes with items that were trained twice or
never.

Right: each item once in each pass, and the same for a position on every worker (D116).

Cause: `Shards.locate` in python/instep/data/_shards.py checks the position with `whole_number`, but goes on with the
original. `_order` then seeds the window by the `repr` of numbers that are derived from it.

Control: the share is cut by slices.
"""

from harness import CONTROL, expect, main, need


def one_pass(lab):
    machine = lab.alone("machine", "--restarts", 0, workers=2, program="p2116_numpy_positions.py", SOUND=int(CONTROL))
    need(machine.ended, "the run to end")
    need(lambda: len(lab.notes("ends")) == 1, "one worker to finish", 0)
    counts = lab.notes("ends")[0]["counts"]
    expect(set(counts) == {1}, f"in one pass, {counts.count(0)} items were never trained and {counts.count(2)} twice")


main(one_pass)
