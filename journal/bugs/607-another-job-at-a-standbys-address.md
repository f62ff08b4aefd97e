# 607: A command or a host with two jobs' addresses acted on both

Status: fixed.

**How it showed.** `instep stop` stopped both jobs. New hosts joined whichever leader was first, and made the other step
down. An independent review of `17b4704` found it.

**Cause.** Nothing compared the jobs that the addresses led to.

**Fix.** Of several addresses, each is first asked for its job. A command, or a host that has no job yet, fails if two
differ. A host that has a job leaves the other job's address out, and hangs up on a welcome to another job. If only the
wrong address answers, nothing can tell that it is wrong, since a command names no job.

**Test.** The first three tests of `tests/test_wrong_addresses.py`, which fail without the fix. Scenario 607 passes.

**Cost.** One more round trip. A silent address delays a command, or a new host's first connection, by 1.5 s. The
protocol has a new greeting, `Identify`.

**Review.** An independent review read the change, and found no fault. It ran no further case.
