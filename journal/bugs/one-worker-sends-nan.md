# One worker's NaN made the job skip every step, and finish

Status: fixed.

**How it showed.** One of three workers had NaN gradients from step 6 on. The job skipped 295 of 300 steps, and exited with 0.

**Cause.** The adapter skipped each step by itself. Nothing counted those steps, or asked whose part had spoilt them.

**Fix.** The hosts find the source, and the leader gives that worker up after 20 steps. After 128 such steps in a row, from any source, there is an error
([the design and its limits](../non-finite.md)). The same job now skips 20 steps and trains on. The faulty worker's host exits with 1 at the end, as after a drift.

**Test.** `tests/test_non_finite.py`, and `non_finite.rs` among the simulator's scripts.

**What the first fix missed.** A job that ended before 128 such steps in a row still exited with 0, and a NumPy `apply` that didn't skip them gave a model of NaN.
Now such an `apply` is undone, and a loop whose last steps were nearly all skipped ends with an error.

**Review.** An independent review [tried variations](../runs/tested-wrong-models.md) on real processes.
