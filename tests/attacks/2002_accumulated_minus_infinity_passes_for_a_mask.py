"""`apply` adds up the gradient "w" of four steps before it updates the weights. In the first of four, a bad sample
makes one element minus infinity. There is no fault.

Today: the step is not undone. Three steps later the sum goes into the weights, and the job finishes with 0 and NaN in
the model.

Right (D120): gradients that are not finite never stay in the state.

Cause: `counts` in crates/worker/src/non_finite.rs leaves out an array whose bytes are those of the result, as a copy of
a mask. An accumulator or a momentum that was zero has just those bytes. The step that spoils the weights has finite
gradients, so it is not judged.

Control: the element is plus infinity. That step is undone.
"""

from lib_1102 import expect_a_finite_model

from harness import CONTROL, main


def accumulation(lab):
    expect_a_finite_model(lab, "p2002_applies.py", APPLY="accumulates", BAD="1 inf 1" if CONTROL else "1 -inf 1")


main(accumulation)
