# A loader's own __iter__ was bypassed

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** The model trained on data that was not normalized.
- **Cause.** The trainers build a plain loader from the data set and the collate_fn.
- **Fix.** Such a loader is refused before the first step.
- **Test.** Scenario 1413 in tests/attacks.
- **Cost.** Its work must move to the collate_fn or the training step.
