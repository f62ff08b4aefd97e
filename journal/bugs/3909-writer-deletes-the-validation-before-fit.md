# The writer deleted the row of a validation before `fit`

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A Lightning script logs a baseline with `validate` before `fit`. If a host's second worker became the writer, that row was deleted from metrics.csv.
- **Cause.** A host's first worker logs before `fit`. The writer of a new job took all rows that it found for an earlier experiment's.
- **Fix.** Every worker has made that validation, and so knows its names. The writer keeps the file's last rows if they have only those, at step 0.
- **Other options.** Asking the members would miss a worker that has logged and not yet joined. A marker file would stay behind in a script that never calls `fit`.
- **Cost.** The row of an earlier experiment that ended just after the same validation may stay too. Rows that such a validation logs for each batch are not recognised.
- **Test.** Scenario 3909 in tests/attacks, and tests/test_lightning_before_fit.py.
