# A resume is refused if data sets are read only between steps

Status: fixed.

- **How it shows.** A program makes each of its `instep.data` sets when it gets there, and reads its items ahead, between two steps. A resume in a later set gets `StateMismatch`.
- **Cause.** A set enters the job with the step that first reads it, so the job never sees these.
- **Fix.** The loop [states its sets](../data-plan.md) with `step.use`, whenever it reads them. Without that call it is told so when it goes on to the second.
- **Test.** `test_sets_may_be_read_ahead_between_steps` in tests/test_data_on_demand.py.
