# The first epoch's order was drawn before its hooks

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A Lightning module sets the weights of its `WeightedRandomSampler` in `on_train_epoch_start`, and allows only 8 of 32 items at first. There is one worker, and no fault. The first epoch ignores those weights, and 25 of its 32 samples have a weight of 0. Nothing warns.
- **Cause.** `StepLoader.__init__` in _trainers/loader.py draws the first epoch's order to count its samples, and keeps it.
- **Fix.** The epoch's length is the loader's, and the sampler is [first asked after the hooks](../trainers-samplers.md).
- **What failed.** A copy of the sampler drew a preview, for the count and the fingerprint. Any state that the copy shared with the sampler then ran one epoch ahead.
- **Test.** Scenario 2312 in tests/attacks.
