# A loop switched the wrapper of DDP on again

Status: fixed.

- **Found by** an independent test of sharded states.
- **How it showed.** A loop that sets `require_backward_grad_sync` was refused for an edit that it had not made. With `local_edits=True` it weighted the processes equally, and exited with 0.
- **Cause.** `join` cleared the flag once, and only on a wrapper that it was given.
- **Fix.** While a group is in a job, every wrapper of the job's parameters is switched off at the start of each forward pass.
- **Test.** Scenario 6304 in tests/attacks, and tests/test_group_differences.py.
- **Cost.** None was measured.
