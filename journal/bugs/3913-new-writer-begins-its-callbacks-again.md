# A new writer begins its callbacks again

**Found by** an independent review of the trainers.

**How it showed.** After the writer was killed, a Trainer's callback on the survivor lost its history.

**Cause.** `begin_writing` repeats `on_train_begin` for each callback that is no `ExportableState`.

**It is open.** A fix (7c84c5c7) put back each attribute that both calls set up alike, and was undone. An independent review showed that it restored callbacks by half: a flag came back while the model stayed frozen, so the job silently trained another model (4231), and a probe came back without its optimizer (4226). Without a second call, the new writer has no outputs.
A mock of MLflow also showed that the second call starts no run for the stock integrations, which note on any rank that they are set up.

**Test.** Scenario 3913 in tests/attacks is expected to fail. Scenarios 4226 and 4231 guard against that fix.
