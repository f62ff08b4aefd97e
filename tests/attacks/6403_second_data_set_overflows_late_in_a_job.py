"""A job goes on to a second data set of 1.3 billion items, through its sampler, at position ten billion.

The brief's job, with 4,096 samples in a step, is there after ten days. `start_cursor` stands in for those days.

Right: the job finishes, and its five steps on the second set have 40 different items.
Control: it goes on to that set at position one billion.
"""

from extras import errors, need_torch
from harness import CONTROL, expect, main, need


def case(lab):
    need_torch()
    host = lab.alone("host", "--restarts", 0, program="p6403_two_sets.py", CURSOR=10**9 if CONTROL else 10**10)
    need(lambda: len(lab.notes("items")) >= 5, "the steps on the first set", 120)
    need(host.ended, "the job to end")
    expect(host.returncode == 0, f"the job failed at the first step of its second data set: {errors(host)[-1:]}")
    items = [item for note in lab.notes("items") if note["data"] == "books" for item in note["items"]]
    expect(
        len(set(items)) == len(items) == 40,
        f"the second set gave {len(items)} items, {len(set(items))} of them different",
    )


main(case)
