# A callback on one worker stopped a resume

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** Under Lightning, only one of two workers had a callback that prints in `on_train_batch_end`, and the model had a buffer. Every resume got `MismatchError` for "trainer/buffers". 0.2.0 went on.
- **Cause.** Each worker decided by its own callbacks whether to begin the collective of [3507](3507-joiner-misses-a-hooks-update.md).
- **Fix.** The writer notes with each step whether it has that hook, and all go by that note.
- **Cost.** One more note. Until a job's first notes have fitted into a step, which is in its second at the latest unless they keep growing, each worker still goes by its own callbacks.
- **Test.** Scenario 4128 in tests/attacks.
