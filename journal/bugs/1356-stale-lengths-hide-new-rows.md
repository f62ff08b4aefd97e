# A stale file of lengths hid new rows

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** A new job trained 30,000 of 50,000 rows.
- **Cause.** A reader that began in a later chunk ended after the last chunk that was counted.
- **Fix.** It looks for rows after that chunk, and raises an error if there are any.
- **Test.** Scenario 1356 in tests/attacks.
- **Cost.** The error comes only when a lane reaches the file's end, so earlier steps are committed.
