# Data of an earlier version could have been misread

Status: fixed. [Format 5](../format.md) has since replaced `SAVED_FORMAT`, and jobs of format 4 are migrated, not refused.

**How it showed.** By reading. Several fixes add fields to the ledger's entries and to commit records, whose encoding is positional.
The ledger had no version, so an old entry might have decoded as something else. An old directory without its commit record would
have passed for an empty one, and a coordinator waited without end for a store whose records were of another version.
Who found it was not recorded.

**Cause.** Only the envelope of a commit record had a version.

**Fix.** One number, `SAVED_FORMAT`, then 3, is in that envelope and in front of every item of the ledger. Files of pieces have a new form of
name, and the old form is recognised. `run`, `coordinator`, `recover`, `store` and `export` all fail with one error, which says what to do.
A directory is refused before anything in it is opened. An embedded ledger of a coordinator is opened, and none of its entries is changed.

**Test.** `tests/test_other_version.py`, on a directory and a store that commit 17b4704 saved. It fails without the fix. A ledger in etcd
was tried by hand.

**Cost.** A job that 17b4704 saved can't be resumed by this version. It must be finished or exported with the old one. The file `job-ID` is gone.

**Format 4.** Later fixes changed what is hashed for [shared containers](shared-dicts-and-lists.md) and for [hand-written optimizers](508-optimizer-saved-in-part.md). The log of such a job
from be907a1 would have replayed to other hashes, and looked like a drift. So the number is now 4, and all jobs of be907a1 are refused too. `test_so_is_the_data_of_format_3` fails without that.

The files of format 3 have the same form of name as those of format 4, so at first `instep run` started its own coordinator on such a directory. That opened the ledger, or created one, and
in 27 of 150 runs on a busy machine both it and the host printed the error, which failed that test. The commit record and the promise are now read first. The test also demands that no file of the ledger changes.

**Review.** An independent review read the refusal, and the decoding of saved commit records, ledger items and states, which now refuses bytes that are left over. Each is
given its exact bytes, so the padding of a slot does no harm.
