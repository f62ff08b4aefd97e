"""One step's flat gradient has NaN for a bias of one element. The state also keeps a flat copy of the last parameters.

Today: the step is not undone, and the job exits with 0 and NaN in its model.

Right: gradients that are not finite never stay in the state (D120).

Cause: `is_divided` in crates/worker/src/non_finite.rs is false if any array of the gradient's size has changed, even
one that has stayed finite. The bias then counts as a recorded norm.

Control: the copy is not kept.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    if not is_refused(lab.alone("job", program="p3307_flat_copy.py", KEEPS_COPY=int(not CONTROL))):
        expect(lab.notes("model")[0]["is_finite"], "the job has finished with NaN in its bias")


main(run)
