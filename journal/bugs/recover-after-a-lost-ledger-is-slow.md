# `instep recover` can take more than 20 s to answer after a lost ledger

**Status:** open. It costs time only, and `status` says what the leader is doing.

**How it showed.** Seed 500036716 of the everyday sweep on `05eda2c`. The ledger, all hosts and part of the log are lost, and an older snapshot gives read errors. The command is still searching when the oracle's 20 s are over.

**Cause.** Three bounded waits follow each other: 10 s for the store to stand still, 3 s for hosts to arrive, and ten tries of the unreadable object, which is sought only once the newest record is known not to be whole.

**Fix.** None. Counting the 3 s from the command was considered, and would lose data: an operator may give the command first and start the hosts later, and the search would then end with the first host.
Reading the older snapshots meanwhile would read 15.8 GB that a late host may make needless.

**Test.** `recover_answers_within_20_s_of_a_lost_ledger_although_an_old_snapshot_gives_errors` in `crates/sim/tests/scripts/open_waits.rs` is expected to fail.

**Cost.** None.
