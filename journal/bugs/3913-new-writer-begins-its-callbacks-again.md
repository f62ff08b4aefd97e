# A new writer begins its callbacks again

**Found by** an independent review of the trainers.

**How it showed.** After the writer was killed, a Trainer's callback on the survivor lost its history.

**Cause.** `begin_writing` repeats `on_train_begin` for each callback that is no `ExportableState`.

**It is open.** No fix was finished.

**Test.** Scenario 3913 in tests/attacks is expected to fail.
