"""`apply` clips each element of "grad/w" before it updates the weights. An overflow makes one element infinite and one
NaN, in one step. There is no fault.

Today: the leader names the bad gradient, but the step is not undone. The job finishes with 0 and NaN in the model.

Right (D120): gradients that are not finite never stay in the state.

Cause: the result has two elements that are not finite, so `is_spoilt` in crates/worker/src/non_finite.rs asks for two
new ones in one array, and takes a single one for a recorded norm. Clipping has made the infinite one finite.

Control: the gradient has only the NaN. That step is undone.
"""

from lib_1102 import expect_a_finite_model

from harness import CONTROL, main


def clipping(lab):
    expect_a_finite_model(
        lab, "p2002_applies.py", APPLY="clips", TENSOR="grad/w", BAD="1 nan 1" if CONTROL else "inf nan 1"
    )


main(clipping)
