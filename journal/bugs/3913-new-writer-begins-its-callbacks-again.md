# A new writer begins its callbacks again

Status: fixed.

**Found by** an independent review of the trainers.

**How it showed.** After the writer was killed, a Trainer's callback on the survivor lost its history.

**Cause.** `begin_writing` repeats `on_train_begin` for each callback that is no `ExportableState`.

**A failed attempt.** A fix (7c84c5c7) put back each attribute that both calls set up alike, and was undone. An independent review showed that it restored callbacks by half: a flag came back while the model stayed frozen, so the job silently trained another model (4231), and a probe came back without its optimizer (4226). Without a second call, the new writer has no outputs.
A mock of MLflow also showed that the second call starts no run for the stock integrations, which note on any rank that they are set up.

**Fix.** Under [the trainers' contract](../trainers-contract.md), the hook is repeated only for a callback that has asked for its rank, and such a callback may keep no unexported state.

**Test.** Scenarios 3913, 4226 and 4231 in tests/attacks, and tests/test_trainer_reporters.py.
