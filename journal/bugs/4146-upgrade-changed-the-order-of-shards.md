# An upgrade changed a trainer's order of `Shards`

Status: refused.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A job of 0.2.0 had a sampler over 44 items of an `instep.data` set. After the upgrade it got `StateMismatch`, also with the changelog's step, since `limit_train_batches` can't give 11 batches of two ranks. The Trainer has no such argument.
- **Cause.** Since the fix of 3907, `StepLoader` follows such a sampler, and had no way to keep the old order.
- **Fix.** Such a job has no digest of its `Shards`. It is refused, and the error names `sampler=data.in_order(44)`, which gives its order with any length of epoch.
- **What failed.** At first the loader took the old order by itself, with a warning. That trained on items that the sampler leaves out, and missed [a padded sampler](4246-upgrade-refuses-a-padded-sampler.md).
- **Test.** Scenario 4146 in tests/attacks.
