# DiLoCo undoes changes to parameters that no optimizer holds

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With `local_steps`, a frozen teacher that a hook of the optimizer updates kept its first weights, and the job finished with 0.
- **Cause.** `LocalTraining.hand_over` (python/instep/torch/_diloco/local_training.py) leaves such parameters out, and `reset` overwrites them unchecked.
- **Fix.** `OuterCopy` gives such a parameter the members' mean. The members first agree on which have moved or been thawed, so a frozen model is not sent, and they may differ in that. A change by the forward pass is refused by the guard, as in a plain loop.
- **Cost.** One small round more in each of the job's steps, if the model has a parameter that the job does not train.
- **Test.** Scenario 2106, and `tests/test_diloco_local_steps.py`.
