# A new leader missed that a result was contested

Status: fixed.

**How it showed.** In three scripts of an independent review. In each, a store had lost part of the log, a sole survivor was believed, and a [returning member had another hash](drift-that-nobody-else-has-hashed.md).

- The member returned while there was no leader. The next leader had both hashes before it had listed the store, and opened a dispute. The survivor dropped its state and could not load it again.
- The operator ran `instep recover --accept-data-loss` without stopping either host. That cleared the contest, the hosts repeated their hashes, and the same followed. Five committed steps were lost.
- The ledger was restored from just before the contest, and the host with the right state was lost. The drifted state was committed, although the other host knew of the contest.

**Cause.** A leader took the store for whole until it knew otherwise. And since a contest opens no attempt, hosts took a ledger with the newest attempt to be up to date.

**Fix.** If fewer than two of the step's members are left, hashes that differ without a majority always make a contest. Only a trial read that succeeds turns it into a dispute.
`instep recover` keeps a contest while the hashes of the hosts that answer still differ, and says that one must be stopped. A host that knows of a contest sends its record to a starting leader, which prefers it to a ledger with fewer of those hashes.

**Test.** In `crates/sim/tests/scripts/unconfirmed_results.rs`: the two scripts that begin with `no_worker_drops_its_state`, the one with an unreadable object after them, and `a_contest_outlasts_a_ledger_that_is_restored_from_just_before_it`.

**Cost.** Such a dispute waits until a host has read the snapshot and the log.

**Attempts.** Doing so only until the leader has listed the store was not enough, since a listing does not show that an object is unreadable.

**What else was tried.** A contest ended rightly at the job's last step, with both hosts lost, below `--min-workers`, after a dry run of `instep recover`, and after an interrupted `instep store`.
Jobs without a drift got none, also with loops that borrow the state or flush.

**Review.** Another independent review ran about 1,800 simulated jobs with a drift, with and without the rule that such hashes always make a contest. They had two to eight members, a store or none, takeovers and spares.
The rule caused no hang and no wrong state. It has two further costs:
- Without a store, if four or more members disagree and all their hosts are then lost, a spare's state used to be believed. The job now waits for `instep recover`, since hashes of shares form no majority. It lost no step in 10 such runs.
- A script delayed all whole hashes and let 127 removed members return 10 ms apart, which gave 128 entries with 8,384 hashes in all. Without that delay, jobs of up to 96 members gave four entries at most.
