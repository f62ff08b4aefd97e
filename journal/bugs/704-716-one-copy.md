# 704, 716: A host that was left alone committed with one copy

Status: fixed. For a minority of two or more hosts, see [k23-minority-and-a-restored-ledger.md](k23-minority-and-a-restored-ledger.md).

**How it showed.** Without a store, two hosts of three paused for 8 s, and the third was then preempted. Every step was lost, also those from
before the pause (704). With a ledger that was then restored, the steps of the lone host were committed a second time (716).
It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** A host that is silent for a quarter of a second stops counting for copies. So the last host confirmed steps with one copy, and
replaced the snapshot that all had by one that it alone had.

**Fix.** Once a committed record names two disks for every piece, no new piece counts with one copy, and no record is begun with one
witness. Any second host ends the wait. `coordinator/durability/lone_disk.rs` has the exceptions. A starting leader's fence keeps the old
witnesses if only one of them answers, since a dry run of `instep recover` would otherwise end the wait. While a record waits for the absent hosts, the leader
repeats the last committed one, so that a lone host that restarts can load the state, or find that it is lost.

An independent review built two other rules first. A majority of the last hosts waits for an operator after a wave of preemptions, while the survivors' memory is the
only copy, and so loses steps (scenario 43). Waiting only for hosts whose connections are open loses everything when they are killed and not paused.

**Test.** `crates/sim/tests/scripts/lone_disk.rs`, of which `the_loss_of_a_host_that_was_left_alone_costs_no_step` fails without the fix.
Scenarios 704 and 716 pass, and so do 21, 40, 42 and 43.

**Cost.** Availability, without a store. A host that is left alone without warning commits nothing until a second host comes, so a job of two hosts stands still
through a pause of either. `advance` hides up to 10 s, and `--copies 1` turns the rule off. While the wait lasts, `instep store` can't finish.
If the lone disk lacks a piece, the job goes on with one copy after 300 s, and the loss of that disk then loses it, as before.
The protocol has one more message, `LastCommitted`.

**Review.** An independent review tried jobs of two hosts in the simulator, with `commit`, `advance` and both: notices to either or both, a notice and then a kill, a notice during a pause
or a takeover, a power loss, and the last step. It also evicted a spare that was cut off, made disks fill or stall in turn, and left one host alone just after a new leader's fence.
None of this lost a step. It found one more cost: while a step is agreed and waits for the second host, `instep stop` waits too. `status` says
why, and `instep recover` ends both waits without a loss.
