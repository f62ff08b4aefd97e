"""Under DiLoCo, a loop sets one element of a small tensor in a module's extra state, in every step before using it.

Today: the second step is refused, with the hint to set it in every step. 0.2.0 ran the program rightly.

Right: the job finishes (D126, diloco.md).

Cause: `_LeftByAnEarlierStep.__setitem__` in torch/_held_values.py takes any index but `...` or `:` for a read.

Control: the loop sets all elements by `[:]`.
"""

from lib_1401 import errors_of, is_refused

from harness import CONTROL, expect, main


def run(lab):
    loop = "elements" if CONTROL else "element"
    machine = lab.alone("job", program="p3301_extra_state.py", LOOP=loop, LOCAL_STEPS=4, LAST=24)
    expect(not is_refused(machine), f"setting an element was refused: {errors_of(machine)[:1]}")


main(run)
