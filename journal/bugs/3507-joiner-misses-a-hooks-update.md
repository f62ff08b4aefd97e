# Joiner misses a hook's update

Status: refused.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** Two workers train under Lightning. `on_train_batch_end` updates a moving average in a buffer, which the loss uses. The worker that is not the writer is killed after step 3, and is started again. The joiner computes step 4 with the old average, which is then mixed into the job's. The job finishes with other weights, and nothing warns.
- **Cause.** `FitRun.end_step` in lightning/_run.py calls that hook only on workers that had a batch of the step, and the state that a joiner loads is from before the hook.
- **Fix.** In a membership's first step, and after a step with an idle member, the members compare checksums of their buffers. Those that skipped the hook take the differing ones from a member that called it. Both are collectives of the step, so they have no limit of size, and a loss refuses the attempt. A second attempt also lost what the hook had written through `.data`, so its changes are now found by value.
- **Other options.** The joiner could compute the batch again and call the hook, but its other effects would happen twice, as in 3512.
- **Cost.** A program with that hook copies and compares its buffers once more in each step. The steps named above wait for two more collectives.
- **What is left.** If all workers that had a batch are lost, as at a restart, nobody has called the hook, and nobody has its arguments. That has an expected failure. The buffers pass on only with the next step, so a validation or a save before it, or the final model, lacks that one update on a worker without a batch. Its callbacks miss that call too.
- **Test.** Scenario 3507 in tests/attacks, and tests/test_lightning_collectives.py.
- **Under [the trainers' contract](../trainers-contract.md),** that hook may not change a buffer, so that fix and what it left are gone. `on_apply=` follows each step once, also in a replay.
