"""A program keeps ten losses in its state, and clears them to NaN every ten steps. One of its gradients has ten
elements too. One step's gradient is NaN, and `apply` skips and counts it. There is no fault.

Today: the job fails with a `UsageError` at the next clearing, although its model is finite. It is new since 0.2.0.

Right: the job finishes, since a program that follows the manual keeps working (D126).

Cause: for 64 steps after such a step, `Skips::apply_finite` in crates/worker/src/skips.rs takes any array of a
gradient's size that `apply` fills with NaN for a ruined model. It does not ask whether the skipped step left anything
that is not finite.

Control: every gradient is finite.
"""

from harness import CONTROL, expect, main, need


def cleared_record(lab):
    machine = lab.alone("machine", program="p2602_loss_window.py", BAD=0 if CONTROL else 12)
    need(machine.ended, "the run to end")
    expect(machine.poll() == 0, f"a sound job fails after step {lab.newest()}: {machine.complaints()[-3:]}")


main(cleared_record)
