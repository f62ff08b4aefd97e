# `start_step` reorders a job that exists

Status: fixed.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** A job of 0.2.0 was resumed by a program that passes its newest checkpoint's step. The pass had only 73 of its 96 items. Without `start_step` it had all.
- **Cause.** `_follows_finished_loops` in python/instep/torch/_sampling/arguments.py (the fix of 3103) takes a job without places for new, and a job of 0.2.0 has none.
- **Fix.** A job counts as new only if no step of the job has had a gradient. The state records that, also in a job of 0.2.0.
- **Cost.** None is known. A job without places whose steps have trained nothing still counts as new.
- **Test.** Scenario 3304 in tests/attacks, and `test_a_job_that_exists_ignores_start_step_even_if_it_has_no_places` in tests/test_sampler_turns.py.
