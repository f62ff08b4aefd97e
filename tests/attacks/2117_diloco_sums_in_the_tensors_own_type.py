"""Two workers with `local_steps=500` submit a `sum` in each local step: a bfloat16 loss of 3, or an int32 count of nine
million. There is no fault.

Today: the first sum stops growing, and the second wraps around. `on_apply` gets both without a word.

Right: 16-bit floats are summed in float32 and rounded once (D10), and an integer sum is exact or an error (D130), also
over local steps (D183).

Cause: `LocalSums.add` in python/instep/torch/_local_training.py widens only means.

Control: float32 and int64.
"""

import math

from lib_1301 import is_refused, run

from harness import CONTROL, expect, main


def check(lab, dtype, value):
    if is_refused(run(lab, "p2117_local_sums.py", workers=2, DTYPE=dtype, VALUE=value)):
        expect(dtype == "int32", "a sum of floats was refused")
        return
    total, right = lab.notes("sums")[0]["total"], 1000 * value
    expect(math.isclose(total, right, rel_tol=0.01), f"a sum over local steps is {total:.0f}, not {right}")


def short_floats(lab):
    check(lab, "float32" if CONTROL else "bfloat16", 3)


def integers(lab):
    check(lab, "int64" if CONTROL else "int32", 9_000_000)


main(short_floats, integers)
