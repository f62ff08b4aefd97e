"""Two workers train under Lightning. `on_train_batch_end` updates a moving average in a buffer, which the loss uses.
The worker that is not the writer is killed after step 3, and is started again.

Today: the joiner computes step 4 with the old average, which is then mixed into the job's. The job finishes with other
weights, and nothing warns.

Right: the weights are those of a run without the fault (D105, B9).

Cause: `FitRun.end_step` in lightning/_run.py calls that hook only on workers that had a batch of the step, and the
state that a joiner loads is from before the hook.

Control: nobody is killed.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    options = {"workers": 2, "program": "p3507_teacher.py"}
    faults = {"calm": "", "faulty": "" if CONTROL else "dies"}
    machines = [lab.alone(name, "--min-workers", 2, FAULT=fault, **options) for name, fault in faults.items()]
    expect(not is_refused(*machines), "the job was refused")
    calm, faulty = (lab.notes("ends", [it])[0]["weights"] for it in machines)
    gap = max(abs(a - b) for a, b in zip(calm, faulty, strict=True))
    expect(gap < 1e-5, f"the loss of a worker has changed the weights by up to {gap:.4f}")


main(run)
