# A coordinator with a stale `--store` gave up the job's working store

Status: limit. It is fixed, unless nothing is left that knows of the move.

**How it showed.** An independent tester of the operator's tools moved a job from store A to store B, switched A's server off, lost the hosts, and restarted the coordinator
with its old `--store A`. `instep status` said only that A was failing, and advised `instep store`, which advised `--accept-data-loss`. That command gave up every
committed step, although B worked and had them all. Without any move, a coordinator that was started with the wanted store, or with none, did the same.

**Cause.** A coordinator judges only the store that it was started with. If that one failed or was not the job's, it took the job's store to be of no use, without asking it.
And it compared the two names only after its own store had answered.

**Fix.** Such a coordinator refuses the command and its dry run, and names the `--store` to start it with (`Recovery::check_store_was_judged`). It can't ask the job's store itself,
since commit records name a store without the options that may select its server. The exceptions are a URL that has the job's newest record and is the job's store or the
coordinator's own, as after a move by hand, and the store that a closing record names. While the wrong store fails, `instep status` names the mismatch first.

**Test.** `a_coordinator_with_another_store_than_the_jobs_does_not_give_that_one_up` and `nor_for_the_store_that_the_job_has_left_or_for_an_old_copy` in
`crates/sim/tests/scripts/leaving_a_store.rs`. Four older tests had a coordinator give up a lost store that it was not started with, and now start it with that store.

**Cost.** If the job's store is really gone and the coordinator has another, the operator must restart it once more.

**Limit.** If the ledger is from before the move, the old store is gone, and no host knows of the move, nothing names the new store. The command then gives up the old one as before.
No fix is possible: the ledger, the hosts and the store look exactly as they do in a job that has never moved and has lost its store, which this command exists for. `nor_if_nothing_is_left_that_knows_of_the_move` is expected to fail.
If the coordinator is started with the new store instead, it finds every step (`a_coordinator_with_the_new_store_then_finds_every_step`).

**Review.** An independent tester tried this on `31042c7f`, on real processes. Both original cases were refused, and named the right `--store`. A store that was moved by hand was still accepted, also with new hosts, an empty ledger or both, and on one machine.
A coordinator with the job's own lost store still gave it up with every step kept. [The replaced tests](../readings/testers-store.md) were accepted.
