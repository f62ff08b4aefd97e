# An upgrade changed the items of a long sampler

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Lightning job of 0.2.0 had a practically endless `RandomSampler` over `instep.data`, and `limit_train_batches`. After the upgrade it went on with other items, in silence.
- **Cause.** The fix of 4151 began each epoch at a multiple of the sampler's length, where 0.2.0 took the data set's. The fingerprint covers only the first epoch.
- **Fix.** Epochs lie apart by the samples that one takes, and by one pass at least.
- **Cost.** None.
- **Test.** Scenario 4228 in tests/attacks.
