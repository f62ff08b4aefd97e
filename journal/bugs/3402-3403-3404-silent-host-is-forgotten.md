# A paused host is forgotten too soon

Status: fixed. What is left of 3402 and 3403 has pages of its own.

**Found by** an independent review of the fix of [2501](2501-one-paused-host-lowers-the-quorum.md).

**How it showed.** A host paused. Then the leader restarted (3402), another host was killed (3403), or one left on a notice (3404). The job went on to commit on too few disks, and lost steps with them.

**Cause.** A new leader counted only the record's witnesses. A running one forgot a silent host as soon as k did not depend on it. And the wait for a second disk asked only about witnesses.

**Fix.** All three now include the record's silent hosts. Within its 40 s, such a host is forgotten only for a new witness.

**Cost.** A new leader begins the 40 s anew. A host that is left alone during that time waits for a second.

**Test.** Scenario 3405 in tests/attacks. Scenarios 3402 and 3403 still fail, for what their own pages say. The rest of 3404 [is fixed too](3404-notice-during-a-pause-leaves-one-copy.md).
