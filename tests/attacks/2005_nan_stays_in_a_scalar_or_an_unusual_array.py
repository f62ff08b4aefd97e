"""One step's whole gradient is NaN. `apply` lets it into a running norm that is a Python float, into a momentum of
float8, or into a structured array. There is no fault.

Today: the leader names the bad gradient, but the step is not undone. The next step has finite gradients, and turns
every weight into NaN. The job finishes with 0.

Right (D120): gradients that are not finite never stay in the state.

Cause: in crates/worker/src/non_finite.rs, `is_spoilt` ignores scalars beside any array, as if they could only be
records, and `counts` knows only four types of float. Long doubles and big-endian arrays are left out too. No step with
finite gradients is judged.

Control: that part of the state is a plain array of float64. The step is then undone.
"""

from lib_1102 import expect_a_finite_model

from harness import CONTROL, main


def run(lab, state):
    expect_a_finite_model(lab, "p2005_states.py", STATE=state, PLAIN="yes" if CONTROL else "")


def running_norm(lab):
    run(lab, "norm")


def float8(lab):
    run(lab, "float8")


def structured_array(lab):
    run(lab, "records")


main(running_norm, float8, structured_array)
