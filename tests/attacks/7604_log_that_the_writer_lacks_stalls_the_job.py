"""Under Lightning, `on_train_epoch_end` calls `logger.log_metrics` if this worker's batches had an outlier.

Today: a worker that is not the writer then waits 5 s for the writer to make that call too, and the job with it.

Right: an epoch of two short steps takes under 3 s, as under 0.3.0 (D126). Control: both workers make the call.
"""

from harness import CONTROL, expect, main, need


def scenario(lab):
    machine = lab.alone("job", "--min-workers", 2, workers=2, program="p7604_rare_logs.py", TRIGGER=not CONTROL)
    need(machine.ended, "the run to end", 200)
    expect(not machine.returncode, f"the job failed: {machine.complaints()[-1:]}")
    began = {it["epoch"]: it["at"] for it in lab.notes("epochs")}
    seconds = (began[3] - began[0]) / 3
    expect(seconds < 3, f"an epoch of two steps took {seconds:.1f} s")


main(scenario)
