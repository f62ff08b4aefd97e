# An average of the weights outside the state began again on every restart

**Status:** partly fixed. The check misses an average that is made after the first loop has begun, one that is not kept as
tensors with the parameters' shapes, and one that is replaced by new tensors without moving in the first steps.

**How it showed.** A program kept an exponential average of the weights, and did not pass it in `extra_state`. After a restart,
or on a joiner, the average began again from the untrained weights, and nothing said so. Such an average is often the model that is shipped.

**Cause.** Only what `join` is given is saved.

**Fix.** When the first loop begins, `torch/_averages.py` lists the process's tensors that have the shape of one chosen parameter. After
each step it compares up to 128 of their elements. If they have twice moved part of the way straight towards the parameter, and the state
does not have their values, the worker raises `UsageError`, and is [not restarted](501-restart-hides-a-usage-error.md). Refusing every second model would have refused teachers and copies for evaluation.

**Test.** `tests/test_torch_averages.py`, whose first test fails without the fix. The case `late` shows what is left, and is expected to fail.

**Cost.** The list of the process's objects is read once, and up to three more times if a watched tensor is freed. The steps
before the error are committed. They are right, but their part of the average is lost. A job's state can't gain a part, so the mended program needs a new job.
