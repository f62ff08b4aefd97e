"""A program prints `data[0]` of its `instep.data.Shards`, and then trains through a `DataLoader` with two processes.
There is no fault.

Today: the look leaves the first lane's reader open, and both processes inherit it, with one offset in the file. Each
takes buffers that the other never sees, so that lane's positions get other items than their own. The job exits with 0.
An error would come only at the shard's end, and would blame the data.

Right: a position has the same item on every worker and in every run (D116).

Cause: `Shards` in python/instep/data/_shards.py drops its readers only in `__getstate__`, which a fork does not call.

Control: the program does not look at an item first.
"""

from lib_1351 import need_success, start

from harness import expect, main


def look_and_train(lab):
    for shard in range(2):
        lines = (f"{20_000 * shard + index:15}\n" for index in range(20_000))
        (lab.folder / f"shard{shard}.txt").write_text("".join(lines))
    need_success(start(lab, "p2101_lines.py", 2))
    pairs = [pair for it in lab.notes("batches") for pair in zip(it["got"], it["right"], strict=True)]
    wrong = sum(got != right for got, right in pairs)
    expect(not wrong, f"the job finished, and {wrong} of {len(pairs)} positions were trained with another item")


main(look_and_train)
