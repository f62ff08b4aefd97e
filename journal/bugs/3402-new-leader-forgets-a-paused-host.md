# A new leader forgets a paused host

Status: open.

**Found by** an independent review of the fix of [2501](2501-one-paused-host-lowers-the-quorum.md).

**How it showed.** One host paused, and the coordinator was restarted. A job of three then waited for an operator after a blackout that lost one disk.
In a job of five, two more hosts paused. It confirmed steps on two disks, and lost them with those.

**Cause.** `silent_hosts::handle_tick` begins a new leader's count with the record's witnesses, without its `silent` hosts.

The commit on too few disks [is fixed](3402-3403-3404-silent-host-is-forgotten.md). The wait for an operator is that of 2501, and is open.

**Test.** Scenario 3402 in tests/attacks.
