# A restart at an epoch's end never resumed

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** `torch.stack` of an empty list failed in `on_train_epoch_end`, in every restart.
- **Cause.** The hooks after the last step are repeated, in a process that has had no batch.
- **Fix.** In such a process, an error of the kind that an empty list gives is a warning. If no member has had a batch, a callback whose metric is then missing, stale or NaN is not called for that epoch.
- **Test.** Scenario 1405 in tests/attacks, and tests/test_trainers_together.py.
- **Cost.** That epoch lacks the hook's value, since the list died with its process.
- **Other options.** Skipping the hook altogether would lose what it logs from `torchmetrics`, whose state the job does have.
