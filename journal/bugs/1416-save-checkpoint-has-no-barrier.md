# `save_checkpoint` returned before the file was there

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** After `fit`, a worker saved and then loaded an earlier run's file.
- **Cause.** The job was closed, and `barrier` waited for nobody.
- **Fix.** The workers wait for the file, as in [1411](1411-nobody-saves-the-final-model.md).
- **Test.** Scenario 1416 in tests/attacks.
- **Cost.** A script's own `barrier` after `fit` still waits for nobody.
