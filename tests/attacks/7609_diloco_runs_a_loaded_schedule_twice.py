"""A DiLoCo program loads its own last checkpoint, scheduler included, and passes that step as `start_step`. It runs to
local step 40, and again to 80. Its scheduler is a `ChainedScheduler`, which has no `last_epoch`.

Today: the loaded scheduler is taken for a new one, and is run for the first 40 steps once more.

Right: each local step has the schedule's rate, as under 0.3.0 (D126, B9). Control: the scheduler has `last_epoch`.
"""

from harness import CONTROL, expect, main, need


def scenario(lab):
    for last in 40, 80:
        machine = lab.alone("job", program="p7609_diloco.py", UNTIL=last, TRIGGER=not CONTROL)
        need(machine.ended, "the run to end", 120)
        expect(not machine.returncode, f"the job failed: {machine.complaints()[-1:]}")
    need(lambda: lab.notes("rates")[-1]["step"] == 80, "the last rate", 1)
    for each in lab.notes("rates"):
        step, rate, due = each["step"], each["rate"], 0.01 * 0.95 ** (each["step"] - 1)
        # The checkpoint may hold the scheduler as it was during its last local step.
        expect(0.9 < rate / due < 1.1, f"local step {step} had the rate {rate:.2g}, where the schedule has {due:.2g}")


main(scenario)
