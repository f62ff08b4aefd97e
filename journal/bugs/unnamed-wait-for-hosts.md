# An ended job that leaves its store named no wait

Status: fixed.

**Found by** the simulator, in seeds 1310000241 and 1302001857 (`--always kept`).

**How it showed.** Workers whose loops had ended stood still, and `status` named no wait. The oracle called that a hang after 20 s.

**Cause.** `instep store --none` was still running, in an ended job of two hosts with `--copies 3`. Its workers then wait up to 20 s for a third host, as docs/recovery.md says.
`status` spoke of a change of the store only while that paused steps. The damaged store and the lost ledger of both seeds had only delayed the command.

**Fix.** `status` names that wait.

**Cost.** None.

**Test.** `status_says_that_its_workers_wait_for_further_hosts` in `crates/sim/tests/scripts/store_change.rs`, and both seeds in `crates/sim/tests/seeds.rs`.
The oracle allows for those 20 s once, if `status` names the wait and the fleet has too few hosts.
