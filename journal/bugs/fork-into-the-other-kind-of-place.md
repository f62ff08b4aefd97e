# A fork was written into another job's folder

Status: fixed.

**Found by** an independent tester, as a lead.

**How it showed.** `instep fork --dir` accepted a job's `file://` store, and `--store` its directory. Both jobs were whole, but deleting the old one would have taken the fork along.

**Cause.** Each kind of place was searched only for its own kind of files.

**Fix.** Each is refused if it has the other kind.

**Test.** `test_a_jobs_store_is_refused_as_a_directory_and_its_directory_as_a_store` in tests/test_fork.py.

**Cost.** One more look at the destination's folder. A fork that was accepted there must now be given another place.
