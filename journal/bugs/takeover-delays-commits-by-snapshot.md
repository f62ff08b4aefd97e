# A takeover delays commits by snapshot by two further snapshots' time

**Open.** Nothing that has a receipt is lost.

**Symptom.** On a store where a snapshot takes 12.6 s, the first commit after a restart of the coordinator comes after 39 s. Without the restart it comes after 11 s.

**Cause.** The proxy saw the new leader write a segment of 34 MiB, with about 17 of the 70 unsaved steps, and a snapshot of all of them. From the code: `by_snapshot` wants a snapshot at once, can't order it in the term's first moments, and falls back to the log.
The remaining third of the time fits the old term's snapshot, whose puts were under way and can commit nothing. That part is inferred.

**Test.** `pytest tests/campaigns/saving_and_joining.py -k 'keep_coming and restart'` fails. The case `none` is its control. It is an expected failure in tests/test_save_modes.py.
