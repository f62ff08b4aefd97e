# 207: A leader whose clock was ahead deleted objects while they were written

Status: fixed.

**How it showed.** With a clock 15 minutes ahead of the file server's, the leader deleted every draft in a `file://` store as abandoned, and
nothing was ever saved. An independent review of `17b4704` found it.

**Cause.** It compared the draft's time, which the server sets, with its own clock.

**Fix.** When a listing finds drafts, the leader creates an empty file beside them and takes that file's time for the present.

**Test.** `tests/test_wrong_clocks.py` runs scenario 207, which fails without the fix and now passes.

**Cost.** One empty file is created and deleted in each listing that finds a draft. A share that has no room even for that keeps its old
drafts.

**Review.** An independent review ran the scenario with the leader's clock a day behind, and those of three hosts an hour ahead. The job committed
steps.
