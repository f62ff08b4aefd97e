# A loss in an epoch's first step stopped the job

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** After a thaw in `on_train_epoch_start`, the survivor failed with "did not change requires_grad again".
- **Cause.** Each attempt begins with the job's flags and buffers, and only the first called the hook.
- **Fix.** What the hooks before a step do to flags and buffers is recorded, and done again in each later attempt.
- **Test.** Scenario 1408 in tests/attacks, and tests/test_trainers_together.py.
- **Cost.** The buffers are copied once in each epoch.
- **Other options.** Calling the hook again would repeat its other effects.
