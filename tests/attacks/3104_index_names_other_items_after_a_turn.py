"""Two samplers take turns of ten steps. Afterwards the program asks `sampler.index(position)` which items its steps
have had, as going-back.md advises for samples that are to be skipped. There is no fault.

Today: it names other items than were trained, for each turn but a sampler's last and the job's first. 0.2.0 named the
right ones.

Right: `sampler.index(position)` is the item at that position (D126, going-back.md).

Cause: a `Place` in torch/_turns.py knows only its last turn, and `own_position` returns an earlier position unchanged.

Control: each sampler has only one turn.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    sizes = "90 90 96 96" if CONTROL else "90 96 90 96"
    if not is_refused(lab.alone("machine", program="p3103_epochs.py", SIZES=sizes, LAST=40)):
        wrong = [(it["items"], it["named"]) for it in lab.notes("batches") if it["items"] != it["named"]]
        expect(not wrong, f"index names other items than were trained in {len(wrong)} of 40 steps, as in {wrong[:1]}")


main(run)
