# A test took a new first state for a wrong one

Status: fixed. It was in the test only.

**How it showed.** `test_one_machine[2]` in tests/test_blackouts.py failed once on a loaded machine, with "a worker began a step from a wrong state".

**Cause.** The first blackout fell between the offer of step 1 and its commit. The job then began anew with the next run's initial state, as it does in 0.2.0, and logged that. The test draws that state at random, and compares every offer with the state that was kept.

**Fix.** If the one machine is killed before any step is applied, the offers of that run are compared only with each other.
