# Steps that draw from Python's or NumPy's global generator can't be replayed

Status: fixed. It is fixed by refusing such a step (`test_a_step_that_draws_from_a_global_generator_is_refused`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An independent tester of the clients suspected it, and the test below confirmed it. With one worker, an optimizer or `on_apply` called `random.uniform` or `np.random.normal`.
The steps were committed, and after a kill their replay ended with `StateMismatch`. docs/pytorch.md asks for a deterministic `on_apply`, and promises seeds only for PyTorch's generators.

**Cause.** Those generators are no part of the state.

**Test.** `test_steps_that_draw_from_a_global_generator_can_be_replayed` in `tests/test_torch_programs.py` is expected to fail.

**Failed attempt.** They were seeded from the job and the step during `apply`, and put back afterwards, if the code that the optimizer or `on_apply` can reach named them. That mended the test.
But an independent review showed that a thread which loads data then got the job's numbers, in sound programs and without any fault or error. That is worse than this bug.
Seeding them only while no other thread runs would make the numbers depend on the worker.
