# A run destroyed any copy of its directory that was made of hard links

Status: fixed.

**Found by** an independent tester, as a lead.

**How it showed.** After `cp -al run copy`, a run in either directory left the other with no state that could be exported or resumed. So an experiment in the copy lost the original's committed steps.

**Cause.** Segments are reused, and the commit records and the ledger are overwritten in place. The other directory kept its old names, and got the new contents.

**Fix.** No file with a second link is written. A segment is closed or deleted. A slot, the hashes and the ledger are first replaced by a copy (`LockedDir::unshare`).

**Cost.** One or two `stat` calls for each write, which were not measured. The first write after such a copy needs free space.

**Limits.** The two directories share their lock files, so they can't run at once. A copy of a running job is no more consistent than any other copy that takes time.

**Test.** tests/test_linked_copies.py.
