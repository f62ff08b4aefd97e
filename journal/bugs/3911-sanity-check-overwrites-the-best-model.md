# The sanity check overwrote the best model

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A Lightning callback saves the model on the writer whenever a validation is the best so far. After a kill, the new process replaced that file with the untrained model.
- **Cause.** Lightning's sanity check runs before the process joins, with the first weights and the callbacks' first state. Each host's first worker had `is_global_zero` there.
- **Fix.** From the sanity check until the job names its writer, no worker is one. That held for `rank_zero_only` already. [4144](4144-sanity-check-has-no-rank-zero.md) has since narrowed this to the hooks that save.
- **Other options.** The check could run inside the job, and only at step 0. But programs of 0.2.0 may rely on its forward pass to make lazy parameters and caches before `join`.
- **Cost.** Such a callback doesn't save the untrained model of a new job either, so it leaves no file if no validation beats the sanity check.
- **What is left.** A hook that writes on every worker, without asking for the rank or for `sanity_checking`, still does so there.
- **Test.** Scenario 3911 in tests/attacks, and tests/test_lightning_before_fit.py.
- **Under [the trainers' contract](../trainers-contract.md),** the check runs inside the job, with its writer as rank 0, and only before step 1. That also ends 4221, 4222 and 4229.
