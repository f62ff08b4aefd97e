# A restart forgot the last validation

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** Checkpoints were named `val=0.00` until the next validation.
- **Cause.** The notes had only the training's metrics.
- **Fix.** They also have the `callback_metrics` after the last validation or epoch.
- **Test.** Scenario 1358 in tests/attacks.
- **Cost.** A step now has room for as many bytes as all of its notes, since a checkpoint changes most of them at once.
