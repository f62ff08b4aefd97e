"""Two workers set the least weight that is allowed, 1e-12, and submit the same small, normal numbers of float32. There
is no fault.

Today: the mean of 1e-28 has lost most of its digits, and that of 1e-32 is zero.

Right (D10, D119): the mean is right to within rounding, whatever factor all weights share.

Cause: a partial is scaled by a power of two that covers the step's samples as well as its weight (journal/weights.md).
So `FloatSum::widen` in crates/reduce/src/kernel/rules.rs multiplies each term by about 1e-15 in float32, and it
underflows.

Control: the weight is 1e15.
"""

import math

from harness import CONTROL, expect, main, need


def tiny_weights(lab):
    weight = 1e15 if CONTROL else 1e-12
    lab.alone("machine", "--min-workers", 2, workers=2, program="p2603_tiny_weights.py", WEIGHT=weight)
    need(lambda: lab.notes("ends"), "the loop to end")
    end = lab.notes("ends")[0]
    is_right = all(math.isclose(a, b, rel_tol=1e-5) for a, b in zip(end["sent"], end["mean"], strict=True))
    expect(is_right, f"the mean of equal numbers is {end['mean']}, and not {end['sent']}")


main(tiny_weights)
