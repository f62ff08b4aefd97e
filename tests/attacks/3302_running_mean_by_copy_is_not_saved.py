"""A model with a compiled block keeps a running mean in its extra state, by `mean.copy_(0.9 * mean + 0.1 * new)`. One
job runs through, and another is run again after step 12.

Today: the mean is neither refused nor saved. It begins at zero again, and the two jobs end with different weights.

Right: the loop is refused, or the restart changes nothing (D72, D85, B5).

Cause: `_LeftByAnEarlierStep.__getattr__` in torch/_held_values.py takes the cover off as soon as `copy_` is looked up.
Python does that before it works out the argument, so nothing sees the argument read the old value.

Control: the same mean is assigned, which is refused.
"""

from lib_1401 import errors_of

from harness import CONTROL, expect, main, need


def run(lab):
    loop = "assign" if CONTROL else "copy_"
    for name, last in ("whole", 24), ("resumed", 12), ("resumed", 24):
        machine = lab.alone(name, program="p3301_extra_state.py", LOOP=loop, LOCAL_STEPS=0, LAST=last)
        need(machine.ended, "the run to end", 120)
        if any("Model.mean" in error for error in errors_of(machine)):
            return
        expect(machine.poll() == 0, f"the run failed: {machine.complaints()[-1:]}")
    whole, _, resumed = lab.notes("weights")
    expect(
        whole["values"] == resumed["values"],
        f"the resumed job has other weights, and a mean of {resumed['mean'][-1]:.2f} for {whole['mean'][-1]:.2f}",
    )


main(run)
