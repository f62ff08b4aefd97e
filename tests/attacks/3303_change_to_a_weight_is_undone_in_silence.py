"""Under DiLoCo, a program gives a head's prototypes new values between two loops. The head's forward pass is
`(x @ self.prototypes.T).div_(2)`, which writes to no weight. There is no fault.

Today: the new values are dropped in silence, and the second stage trains the old ones.

Right: the program is refused, or the change is kept (D72, D85).

Cause: `is_written_by_forward` in torch/_constraints.py accepts any function that names the weight and has an in-place
call such as `div_` or `masked_fill_`, whatever that is called on. `check_is_same` then exempts the weight for good.

Control: the forward pass has `div`, and the program is refused.
"""

from lib_1401 import errors_of

from harness import CONTROL, expect, main, need


def run(lab):
    machine = lab.alone("job", program="p3303_prototypes.py", IN_PLACE=int(not CONTROL))
    need(machine.ended, "the run to end", 120)
    if any("prototypes was changed" in error for error in errors_of(machine)):
        return
    expect(machine.poll() == 0, f"the run failed: {machine.complaints()[-1:]}")
    expect(lab.notes("seen")[0]["is_new"], "the new prototypes were dropped without an error")


main(run)
