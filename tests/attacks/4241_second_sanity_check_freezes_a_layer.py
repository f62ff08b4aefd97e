"""A Lightning callback notes the flags of a layer and freezes it in `on_validation_start`, and puts them back in
`on_validation_end`. Another writes predictions into a folder that rank 0 makes. There is one worker and no fault.

Today: the layer is never trained. The job only warns that the sanity check is run again. 0.2.0 trains it.

Right: the weights are those of a job in which every rank makes the folder (D105, D126).

Cause: `run_sanity_check` in lightning/_sanity.py begins a second validation within the failed one, so the callback
notes the flags that it has set itself.

Control: every rank makes the folder.
"""

from lib_4241 import weights

from harness import CONTROL, expect, main


def run(lab):
    calm = weights(lab, "calm", HABIT="freeze", ALL_MAKE=1)
    expect(weights(lab, "job", HABIT="freeze", ALL_MAKE=int(CONTROL)) == calm, "the job has trained another model")


main(run)
