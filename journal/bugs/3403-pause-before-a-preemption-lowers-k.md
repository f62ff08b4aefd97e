# A pause before a preemption lowers k

Status: open.

**Found by** an independent review of the fix of [2501](2501-one-paused-host-lowers-the-quorum.md).

**How it showed.** One host paused, and another was then killed. The three that were left waited for an operator after a blackout that lost one disk.
Where five were left, two more paused. The job confirmed steps on two disks, and lost them with those.

**Cause.** `silent_hosts::handle_tick` forgets a silent host at once if the other witnesses give the same k.

The commit on too few disks [is fixed](3402-3403-3404-silent-host-is-forgotten.md). The wait for an operator is that of 2501, and is open.

**Test.** Scenario 3403 in tests/attacks.
