"""Under DiLoCo, each step sets a number of a layer from `step.number`, as a schedule for dropout does. The model's
`get_extra_state` includes that number. There is no fault.

Today: `UsageError: this step reads model.activation.negative_slope, which an earlier step has changed`, with the hint
to do what the loop does. 0.2.0 runs the program.

Right: the job trains as one with a compiled block does (D126, diloco.md).

Cause: `hand_over` in torch/_extra_state_edits.py gives the outer copy's layer the number, so that copy's `Leftovers`
traps it. `_load_the_jobs` in torch/_local_training.py then reads the outer copy outside its `hidden`.

Control: the loop is a plain one, with a compiled block.
"""

from lib_4121 import weights

from harness import CONTROL, main


def train(lab):
    weights(lab, "job", HABIT="slope", LOCAL_STEPS=0 if CONTROL else 4, LAST=16)


main(train)
