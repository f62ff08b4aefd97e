# `instep recover` could take more than 20 s to answer after a lost ledger

Status: fixed.

**How it showed.** Seed 500036716 of the everyday sweep on `05eda2c`. The ledger, all hosts and part of the log are lost, and an older snapshot gives read errors. The command is still searching when the oracle's 20 s are over.

**Cause.** Three bounded waits followed each other: 10 s for the store to stand still, 3 s for hosts to arrive, and ten tries of the unreadable object, which was sought only once the newest record was known not to be whole.

**Fix.** The last two overlap. Once the store and the hosts that are there have shown a gap, older snapshots are read while further hosts may still arrive. If one of those fills the gap, nobody waits for the reads
(`salvage` in `coordinator/recovery/accept.rs`). Hosts have the same 3 s as before.

**Test.** `recover_answers_within_20_s_of_a_lost_ledger_although_an_old_snapshot_gives_errors` in `crates/sim/tests/scripts/open_waits.rs`, which fails without the fix.

**Cost.** If a late host fills the gap, the store is read in vain until that host has listed its pieces.

**Review.** An independent review deleted the snapshot from the store, and started the hosts that had cached it 0 to 4.5 s after the command, under `commit` and `advance`. Those that came within the 3 s that the command waits saved every step.
