# Reduce in a hook excuses a hung worker

Status: fixed.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** Three workers train under Lightning, and `on_train_batch_end` averages the loss with `strategy.reduce`. None has more than one batch in a step. One worker hangs in `training_step`, as on a stuck device. The job stands still, since that worker is excused for 600 s.
- **Cause.** `InstepStrategy._members` in lightning/_strategy.py sets `has_exchanged` even for a call between two steps. `FitRun._awaited_in_exchanges` then excuses the whole of every later step.
- **Fix.** Nobody is excused any more. Before an exchange inside a step, the members wait up to 20 s for those that have the same turn.
- **Cost.** Such an exchange takes two round trips, and a hung worker is removed up to 20 s later for each one in the step. A member that is slower than that is left out of the value.
- **Test.** Scenario 3508 in tests/attacks.
