# A `break` from a sampler's steps went unnoticed under a progress bar

Status: fixed.

**How it showed.** An independent review found it. A program kept `sampler.steps(loader)` in a variable, as `bar = tqdm(...)` does, left the loop by `break`, and went on with long work inside `with`.
Once the job had ended or the host had a notice, the worker was killed after its `timeout` for staying in one step, and `instep run` exited with 1.

**Cause.** `job.steps` returns an iterator that notices a `break` although the program still refers to it. `Sampler.steps` was a plain generator around that.

**Fix.** `Sampler.steps` returns the same kind of iterator.

**Test.** `test_work_after_a_break_is_spared_although_a_samplers_steps_are_still_referred_to` in `tests/test_launcher_endings.py` fails without the fix.

**Cost.** None.
