"""In Lightning's sanity check, rank 0 measures the untrained model's loss and broadcasts it, and the other ranks pass
a placeholder. The training's loss is divided by the result. There is no fault.

Once: the job trained with the placeholder, in silence.

Right: with the result in a buffer, the weights are those of a job in which every rank measures (D105). In a plain
attribute it is refused, since a later process has no sanity check.

Control: every rank measures.
"""

from lib_1401 import expect_refusal
from lib_4241 import weights

from harness import CONTROL, expect, main


def in_a_buffer(lab):
    calm = weights(lab, "calm", HABIT="calibrate", ALL_MEASURE=1, BUFFER=1)
    found = weights(lab, "job", workers=2, HABIT="calibrate", ALL_MEASURE=int(CONTROL), BUFFER=1)
    expect(found == calm, "the job has trained another model")


def in_an_attribute(lab):
    job = lab.alone("job", program="p4241_sanity_check.py", HABIT="calibrate", ALL_MEASURE=int(CONTROL))
    expect_refusal(job, "model.scale", "make it a buffer")


main(in_a_buffer, in_an_attribute)
