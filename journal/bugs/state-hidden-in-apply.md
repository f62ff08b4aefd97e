# A counter that `apply` kept beside the state gave a wrong model

Status: fixed. The program is refused in the step that first changes the counter.

**How it showed.** An independent review found it. `apply` counted its calls in a global, and halved the rate at the thirtieth. Two of three workers were restarted, and counted from the snapshot on.
At step 30 they outvoted the only right worker, and the job exited with 0.

**Cause.** Only the state was saved and hashed. Nothing looked at what else `apply` changed until that showed in the state.

**Fix.** [The state is closed](../closed-state.md). The worker is not restarted, and `instep run` exits with 3. No later step was computed, so the mended program just goes on.

**Test.** `tests/test_closed_state.py`, and for a state that is an object `tests/test_closed_objects.py`.

**Review.** An independent review [tried variations](../runs/tested-wrong-models.md) on real processes.
