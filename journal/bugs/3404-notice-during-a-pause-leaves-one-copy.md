# A notice during a pause leaves one copy

Status: fixed.

**Found by** an independent review of the fix of [2501](2501-one-paused-host-lowers-the-quorum.md).

**How it showed.** One of three hosts paused, and another then left on a notice. It exited with 0 and without `keep this disk`. The steps since the pause were then lost with the last host's disk.
At first that host also [confirmed further steps alone](3402-3403-3404-silent-host-is-forgotten.md).

**Cause.** The leader freed a departing host once any host that stays had its pieces. It relied on a repair to follow, but no host was there to take a copy.

**Fix.** A departing host is needed if a part would be left on fewer disks than the job commits on, while the hosts that could take it are away (`is_left_on_too_few_disks`).
After a notice it warns and stays. It is let go only once a host that wakes or comes has its copies, and otherwise asks for its disk to be kept. No rule of commits or of the quorum has changed.

**Cost.** Such a host stays for a little over 40 s in place of 10 s, and exits with 1.

**Test.** Scenario 3406 in tests/attacks, and four scripts in `crates/sim/tests/scripts/last_copies.rs`.
Scenario 3404 never brought the leaver's disk back, whatever it printed. So it destroyed both copies, which no design survives that commits during a pause.
