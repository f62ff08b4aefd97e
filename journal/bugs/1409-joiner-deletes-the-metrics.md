# A joiner deleted metrics.csv

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A script called `validate` before `fit`. A joiner's call deleted the running job's rows, and later rows had other columns than their header.
- **Cause.** The stock writer deletes the file that it finds, and knows only its own columns.
- **Fix.** The logger's writer keeps the file, and reads its header before each save. The rows that it found are dropped only if the job turns out to be new.
- **Test.** Scenario 1409 in tests/attacks.
- **Cost.** A joiner's first validation adds a row, or a version's folder with only that row. A script that never calls `fit` appends to an old file.
- **Other options.** Holding the logs back until `fit` would leave a script that only validates without its folder and files.
