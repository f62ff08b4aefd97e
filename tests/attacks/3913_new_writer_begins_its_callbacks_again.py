"""A callback of the Trainer makes its list of logs in `on_train_begin`. Of two workers, the writer is killed in step 5.

Today: the survivor, which has taken every step, gets `on_train_begin` again, and loses the earlier logs. A
best loss or a count of patience would begin again in the same way.

Right: a process that trains from the first step to the last has them all, as under the stock Trainer (D105).

Cause: `TrainerRun.begin_writing` takes every callback that is no `ExportableState` for a reporter.

Control: the other worker is killed.
"""

from lib_3901 import PROGRAM

from harness import CONTROL, expect, main, need


def run(lab):
    victim = "other" if CONTROL else "writer"
    job = lab.alone("job", "--min-workers", 2, workers=2, program=PROGRAM, KILL_AT=5, VICTIM=victim)
    need(lambda: job.poll() == 0, "the job to finish", 280)
    steps = max((each["steps"] for each in lab.notes("histories")), key=len)
    expect(steps == list(range(1, 9)), f"the survivor's callback has only the logs of {steps}")


main(run)
