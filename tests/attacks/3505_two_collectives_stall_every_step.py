"""Two workers share three batches in each step under Lightning, as after the loss of one of three. `training_step`
agrees that the loss is finite, and `on_after_backward` averages a norm. There is no fault.

Today: the workers wait for each other in every step, for 5 s each time. Under 0.2.0 a step took milliseconds.

Right: the job trains at its usual speed on any number of workers (D105, D126, B11).

Cause: the worker with fewer batches waits in `BatchCollectives.check` (`FitRun.compute` in lightning/_run.py), while
the other waits for it in the `reduce` of its last batch.

Control: a step has four batches.
"""

import itertools
import statistics

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    options = {"program": "p3504_lightning.py", "HABITS": "agrees norms", "BATCH": 16 if CONTROL else 12}
    expect(not is_refused(lab.alone("machine", "--min-workers", 2, workers=2, **options)), "the job was refused")
    times = {each["step"]: each["at"] for each in lab.notes("steps")}
    seconds = statistics.median(b - a for a, b in itertools.pairwise(times.values()))
    expect(seconds < 3, f"the workers wait for each other, and a step takes {seconds:.1f} s")


main(run)
