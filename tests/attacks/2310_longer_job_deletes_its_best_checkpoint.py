"""The Trainer evaluates and saves every four steps and at the end, with `save_total_limit=1` and
`load_best_model_at_end`. It finishes after step 6, which is the best. It is then run again with `max_steps=12`. There
is no fault.

Today: the job has forgotten that step 6 was the best, and deletes checkpoint-6. It ends with checkpoint-8 and
checkpoint-12, which are both worse.

Right: checkpoint-6 stays the best, as when the stock Trainer resumes (D105, D191).

Cause: the best metric after a step is saved only with the next, and the longer job does not evaluate after step 6
again. `recall_best` in transformers/_checkpoints.py is called only after an evaluation.

Control: the first run ends after step 4, which is evaluated again.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main


def run(lab):
    for steps in 4 if CONTROL else 6, 12:
        stock = start_stock(lab, "p2310_best.py", STEPS=steps)
        machine = lab.alone("machine", program="p2310_best.py", STEPS=steps)
        await_stock(stock)
        expect(not is_refused(machine), "the job was refused")
    ours, theirs = (lab.notes("ends", [it])[0] for it in (machine, stock))
    expect(ours["step"] == 12, f"the job ended after step {ours['step']}")
    expect(
        ours["files"] == theirs["files"], f"the job has kept {ours['files']}, and the stock Trainer {theirs['files']}"
    )


main(run)
