# The first epoch's order was drawn before its hooks

- **Found by** an independent review of the trainers.
- **How it showed.** A Lightning module sets the weights of its `WeightedRandomSampler` in `on_train_epoch_start`, and allows only 8 of 32 items at first. There is one worker, and no fault. The first epoch ignores those weights, and 25 of its 32 samples have a weight of 0. Nothing warns.
- **Cause.** `StepLoader.__init__` in _trainers/loader.py draws the first epoch's order to count its samples, and keeps it.
- **Fix.** A copy of the sampler draws the order that gives the count and the fingerprint. The sampler itself first draws after the hooks. Drawing twice from it would have shifted the epochs of one that keeps state.
- **Test.** Scenario 2312 in tests/attacks.
- **Cost.** A sampler whose generator is outside it, as in a global variable, draws once more than without instep. All workers still agree. One that can't be copied draws before the hooks, as before.
