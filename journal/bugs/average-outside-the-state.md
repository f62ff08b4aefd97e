# An average of the weights outside the state began again on every restart

**Status:** partly fixed. An average that is made after the first loop has begun is found only at the next search, which may never come.
The check also misses one that is not kept as tensors with the parameters' shapes, or that is replaced by new tensors without moving just after a search.

**How it showed.** A program kept an exponential average of the weights, and did not pass it in `extra_state`. After a restart,
or on a joiner, the average began again from the untrained weights, and nothing said so. Such an average is often the model that is shipped.

**Cause.** Only what `join` is given is saved.

**Fix.** When the first loop begins, and after steps 2, 16, 128 and every 1,024th, `torch/_averages.py` lists the process's tensors that have the shape of one chosen parameter. After
each step it compares up to 128 of their elements. If they have twice in a row moved part of the way straight towards the parameter, and the state
does not have their values, the worker raises `UsageError`, and is [not restarted](501-restart-hides-a-usage-error.md). Refusing every second model would have refused teachers and copies for evaluation.

**Test.** `tests/test_torch_averages.py`, whose first test fails without the fix. The job of 12 steps whose average is made in step 5 shows what is left, and is expected to fail.

**Cost.** The list of the process's objects is read in each search, and up to three more times if a watched tensor is freed. The steps
before the error are committed. They are right, but their part of the average is lost. A job's state can't gain a part, so the mended program needs a new job.

**Review.** An independent review found three sound programs that were refused: one copied a saved average into a teacher at the top of each step,
one kept a copy of the weights from some steps ago, and one used `spectral_norm` at a low rate. A copy in an 8-bit type crashed the check, and any large
part of `extra_state` turned it off. Now a move counts only if it points ten times more exactly at the weights than along their own path or along
the tensor itself, and a copy of a saved average is recognized. Each has a test that fails without that. The review also added the later searches.
A second review resumed jobs with saved averages, a half-precision copy of one, a copy of one in the optimizer's state, and a copy of the best weights. All ended like an unbroken run.
A tensor that the loop works out from a saved average in every step, by correcting its bias, is still refused. Passing it in `extra_state` and setting it in `on_apply` avoids that.
`test_a_saved_average_with_its_bias_corrected_is_not_refused` is expected to fail. Letting multiples of saved tensors pass has not been tried: it must not hide a slow average that is still nearly equal to a saved copy of the first weights.

**What is left to try.** A search after every step would find any late average, but reads every object of the process each time. Searching when the
loop ends finds the tensor, but sees no move. It remains to try a refusal of `AveragedModel` and its like by their classes, which needs no move.
