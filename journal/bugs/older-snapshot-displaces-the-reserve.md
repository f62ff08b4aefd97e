# A snapshot of an older step displaced the reserve

Status: fixed.

**How it showed.** In the simulator, during an independent review of [the reserve of a spare](no-reserve-after-a-restart-or-a-notice.md). The last host of a wave had saved a reserve of step 17, and was restarted.
A new worker loaded the snapshot of step 0, could not replay the log, and saved its state as a spare that may have the only one. `instep recover` then gave up steps 1 to 17.

**Cause.** Any commit record with a new snapshot made the ledger forget the reserve, and a running leader named any new reserve in its place. Both took for granted that a later snapshot is of a later step.

**Fix.** The reserve is forgotten only for a snapshot of its own step or a later one. A running leader doesn't replace it by an older one on the same disk.

**Test.** `a_snapshot_of_an_older_step_does_not_displace_the_reserve` in `crates/sim/tests/scripts/reserve.rs`, which fails without the fix.

**Cost.** The reserve stays on its disk until then.
