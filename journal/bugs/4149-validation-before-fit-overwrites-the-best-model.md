# A validation before `fit` overwrites the best model

Status: refused.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Lightning script calls `validate` before `fit`, and a callback saves the best model on rank 0. After a kill, the new process replaces that file with the untrained model. So it does under 0.2.0.
- **Cause.** Outside `fit`, each host's first worker has `is_global_zero`, with the first weights and the callbacks' first state.
- **Fix.** `validate` joins no job, and can't know that a `fit` follows. So under [the trainers' contract](../trainers-contract.md), `fit` is refused if that evaluation has asked for its rank. That happens in the first process, before there is a better model. `validate_first=True` validates inside the job instead.
- **Other options.** Taking rank 0 away there would keep a script that only evaluates from writing its results.
- **Test.** Scenario 4149 in tests/attacks, and tests/test_lightning_before_fit.py.
