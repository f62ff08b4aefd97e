# A notice during a pause leaves one copy

**Found by** an independent review of the fix of [2501](2501-one-paused-host-lowers-the-quorum.md).

**How it showed.** One of three hosts paused, and another then left on a notice. The last confirmed steps alone, and they were lost with its disk.

**Cause.** `lone_disk::awaited_witnesses` asks only the last record's witnesses, and not its `silent` hosts. So all others seem to have left in good order.

The commit on one disk [is fixed](3402-3403-3404-silent-host-is-forgotten.md). The rest is open: the steps between the pause and the notice are on two disks, and the leaver exits with 0 and without `keep this disk`.

**Test.** Scenario 3404 in tests/attacks.
