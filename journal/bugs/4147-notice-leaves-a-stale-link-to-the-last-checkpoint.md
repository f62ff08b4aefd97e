# A notice left a stale link to the last checkpoint

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** With `save_last="link"` and `save_on_exception`, a notice before Lightning's first checkpoint left last.ckpt at that step for good.
- **Cause.** The fix of [3906](3906-notice-leaves-a-stale-last-checkpoint.md) stamped only a file that is saved as last.ckpt, and not the link's target.
- **Fix.** Every checkpoint that `ModelCheckpoint.on_exception` saves has the stamp.
- **Cost.** A regular checkpoint of the same name replaces it.
- **Test.** Scenario 4147 in tests/attacks.
