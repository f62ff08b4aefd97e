"""A program sends all layers' gradients as one flat tensor. In one step, one element of each layer overflows. There is
no fault.

Today: the leader names the bad gradient, but the step is not undone. Every later step is, so nothing more is learned.
The job finishes with 0 and NaN weights.

Right (D120): gradients that are not finite never stay in the state.

Cause: `is_spoilt` in crates/worker/src/non_finite.rs asks for two new elements in one array if the result has two. It
does not add up the arrays among which `apply` divides that result.

Control: both elements are in one layer. The step is then undone.
"""

from lib_1102 import expect_a_finite_model

from harness import CONTROL, main


def flat_gradient(lab):
    expect_a_finite_model(lab, "p2601_flat_gradient.py", BAD="1 2" if CONTROL else "1 6")


main(flat_gradient)
