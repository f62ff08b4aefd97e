# One paused host lowers the number of lost disks that a job survives by itself

Status: open.

**Found by** an independent review of the fixes to copies and recovery.

**How it showed.** One host of five paused for ten steps. After a blackout that lost two disks, the job waited for `instep recover`, although no step was lost. So did a job of three hosts that lost one disk.

**Cause.** The fix of 1252 commits on k disks at least. But the quorum is worked out from the newest record's witnesses, which drop a silent host at once, and it tolerates k - 1 losses only among 2k - 1 of them.

It is open.

**A fix that was undone.** 568778dd let a starting leader accept a quorum of the witnesses together with the record's silent hosts. The scenario passed, and so did 3402 and 3403.
But one history that used to wait then lost steps: c is paused, b is dropped too, a commits with a new host, and the ledger is restored to the time of the pause while those two are away.
No leader can tell that from this bug's case. It takes as many stale hosts as it would without the pause, but the oracle had to excuse more, and two second readers found that looser. A wait is better than a loss.

Waiting for 2k - 1 witnesses was not built. One paused host would stop every job of three or five hosts for 40 s.

**Test.** Scenario 2501 in tests/attacks, which is expected to fail.
