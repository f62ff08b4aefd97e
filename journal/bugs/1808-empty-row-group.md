# An empty row group crashed the count

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** Every worker crashed with ArrowInvalid.
- **Cause.** `datasets` takes the batch size from the first row group that it is given, and Arrow refuses zero.
- **Fix.** Such a group gives no rows.
- **Test.** Scenario 1808 in tests/attacks.
- **Cost.** The group is recognized by Arrow's message.
