"""Two workers train under Lightning. A callback keeps a moving average of the weights in `on_train_batch_end`, where
the module logs a value with `on_epoch=True`. The worker that is not the writer is killed just after step 3.

Today: the writer's average moves twice after that step. Nothing warns.

Right: it is that of a run without the fault, as under 0.2.0 (D105, D126).

Cause: `FitRun._end_lost_batches` in lightning/_run.py has the writer call the hook of all callbacks once more for each
lost worker. Only the logs are wanted, but the changes to the callbacks' state stay too.

Control: the value is logged without `on_epoch`.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    options = {"workers": 2, "program": "p3507_teacher.py", "TEACHES": 0, "ON_EPOCH": int(not CONTROL)}
    machines = [lab.alone(fault, "--min-workers", 2, FAULT=fault, **options) for fault in ("none", "dies")]
    expect(not is_refused(*machines), "the job was refused")
    calm, faulty = (lab.notes("averages", [it])[0]["weights"] for it in machines)
    gap = max(abs(a - b) for a, b in zip(calm, faulty, strict=True))
    expect(gap < 1e-5, f"the loss of a worker has changed the callback's average by up to {gap:.4f}")


main(run)
