# An upgrade changed a trainer's order of `Shards`

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A job of 0.2.0 had a sampler over 44 items of an `instep.data` set. After the upgrade it got `StateMismatch`, also with the changelog's step, since `limit_train_batches` can't give 11 batches of two ranks. The Trainer has no such argument.
- **Cause.** Since the fix of 3907, `StepLoader` follows such a sampler, and had no way to keep the old order.
- **Fix.** Before each step, the loader compares the job's sampler with the one that 0.2.0 would have made. If they are equal, and the job has no digest of its `Shards`, it takes the old order and warns. Such a job never gets a digest, so every later process decides alike.
- **Cost.** That job goes on training on items that its sampler leaves out, and its data are not compared. If the sampler has more batches than the data set, the epochs' length differs, which the trainer has fixed before it joins. That job still gets `StateMismatch`, and goes on without the sampler.
- **Test.** Scenario 4146 in tests/attacks, and tests/test_trainer_habits.py.
