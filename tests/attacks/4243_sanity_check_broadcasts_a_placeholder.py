"""In Lightning's sanity check, rank 0 measures the untrained model's loss and broadcasts it, and the other ranks pass
a placeholder. The training's loss is divided by the result. There is one worker and no fault.

Today: the job trains with the placeholder, and nothing warns. 0.2.0 trains with the measured value.

Right: the weights are those of a job in which every rank measures (D105, D126).

Cause: `run_sanity_check` in lightning/_sanity.py gives rank 0 only to a check that raises without it.

Control: every rank measures.
"""

from lib_4241 import weights

from harness import CONTROL, expect, main


def run(lab):
    calm = weights(lab, "calm", HABIT="calibrate", ALL_MEASURE=1)
    found = weights(lab, "job", HABIT="calibrate", ALL_MEASURE=int(CONTROL))
    expect(found == calm, "the job has trained another model")


main(run)
