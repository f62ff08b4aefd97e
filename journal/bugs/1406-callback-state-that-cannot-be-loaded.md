# A NumPy number in a callback's state ended the job

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** Every restart failed with "Weights only load failed".
- **Cause.** Anything was saved, and little was loaded.
- **Fix.** Loading allows NumPy's values, the standard containers and the program's own classes. The writer loads each new state before it submits it, and refuses one that fails. A saved entry that can't be loaded is left out with a warning, so no job is shut out.
- **Test.** Scenario 1406 in tests/attacks. Also tests/test_trainers_parts.py.
- **Cost.** The writer loads the state once whenever it changes.
