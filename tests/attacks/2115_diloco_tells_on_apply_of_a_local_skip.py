"""A job with `local_steps=4` updates an average of the weights in `on_apply`, unless `job.skipped`. One sample is bad,
in the last local step before an average. The run is killed after the job's step 10, and started again.

Today: every worker fails with `StateMismatch`, and the committed steps since the bad sample can never be replayed.
Without `local_steps`, such an `on_apply` is sound, as is one that reads `job.grad_norm`.

Right: training resumes at the last committed step (B3), and in `on_apply`, `job.skipped` says whether that step was
skipped (D76).

Cause: `LocalJob.__getattr__` in python/instep/torch/_diloco.py answers for this worker's last local step, also inside
`on_apply`. Other workers and a replay have another answer.

Control: no bad sample.
"""

from lib_1301 import error_of, run

from harness import CONTROL, expect, main, need


def restart(lab):
    habit = "none" if CONTROL else "skipped"
    run(lab, "p2114_average.py", workers=2, HABIT=habit, DIES=1)
    need(lambda: lab.notes("saved"), "ten steps to be saved", 0)
    machine = run(lab, "p2114_average.py", workers=2, HABIT=habit)
    expect(machine.poll() == 0 and lab.notes("ends"), f"committed steps can't be replayed: {error_of(machine)}")


main(restart)
