# A trainer's hooks in the optimizer's step spoiled the log

Status: fixed.

- **Found by** an independent test of the trainers.
- **How it showed.** `on_before_optimizer_step`, `on_pre_optimizer_step` or `on_optimizer_step` set a rate, or wrote through `.data` (7303). Or a hook of the optimizer, or a `LambdaLR`, read Lightning's `global_step` or `current_epoch` (7304). The steps were committed, and after a kill no replay gave their hashes.
- **Cause.** A replay skips those three hooks, and only version counters showed what they had changed. Nor did a replay move the trainer's counters before the optimizer.
- **Fix.** Checksums of the whole state and of the gradients are compared around such a hook, and a change is refused before the step has a result. The random numbers that it draws are put back. Every `apply` sets the counters from its step, to the stock trainer's values.
- **Another option** was to run those hooks in replays too. A joiner would then log and count every step again, and a hook that reads the last batch would still differ.
- **Test.** Scenarios 7303 and 7304 in tests/attacks, and the last three in tests/test_trainer_restarts.py.
- **Cost.** A program with such a hook reads its state and gradients twice more in each step, on their own device. That was not measured. Under Lightning a scheduler now sees the `global_step` of the stock trainer, which is one more than before. A step of 0.3.0 is replayed with the old count (7608).
