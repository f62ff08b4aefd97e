"""A program trains on one data set, and then makes one pass over another. It ends half way through that pass, and a
new job goes on from its checkpoint with `start_step`, `start_cursor` and `begins_at`. There is no fault.

Today: the new job has another order for the same positions, so a quarter of the items are trained twice, and as many
never. Under 0.2.0 a position had the same item in both jobs.

Right: a sampler gives each item once in each pass, and the same item for a position in every run (D77, D126, data.md).

Cause: `Places.next` in torch/_turns.py begins a sampler's pass at `Places.end`. That is 0 in a new job, whatever its
cursor, and the stages that are done already leave no place.

Control: there is only the second data set.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    sizes, first = ("96", 0) if CONTROL else ("40 96", 10)
    sizes += " 96 96"
    for name, last, loads in ("old", first + 12, 0), ("new", first + 24, 1):
        machine = lab.alone(name, program="p3103_epochs.py", SIZES=sizes, LAST=last, LOADS=loads, STATES=loads)
        expect(not is_refused(machine), "the job was refused")
    items = [item for batch in lab.notes("batches") if batch["size"] == 96 for item in batch["items"]]
    expect(
        sorted(items) == list(range(96)), f"a pass of {len(items)} samples has had only {len(set(items))} of 96 items"
    )


main(run)
