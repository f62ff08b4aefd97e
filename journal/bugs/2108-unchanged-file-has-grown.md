# An unchanged file is said to have grown

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** A CSV stream with `nrows=`, or with a skipped last line, fails for good at the end of a shard. It is new since 0.2.0.
- **Cause.** `_read_lines` (python/instep/data/_chunks.py) takes any row after the last counted chunk for a new one.
- **Fix.** Rows after the last chunk are now only a suspicion, which a read of the whole file by its own reader settles. Such a file costs one more read in each pass.
- **Test.** Scenario 2108.
