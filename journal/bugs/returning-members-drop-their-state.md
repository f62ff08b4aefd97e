# Members that return after the sole survivor is lost drop their right states

Status: fixed. It broke D7, and with one more fault it lost committed steps.

**How it showed.** The job `one_disk_of_three` of the check of the promises showed it on `29b7152`, and in one of 19 runs with seed 20270114 on `9b1c4605`. Two of three hosts were paused after a step was committed and before
they had applied it. The third [replayed that step](healthy-lone-survivor-reloads.md), and was lost. The two woke up, applied the step with the same result, and both loaded the state again.

They drop their states before anybody has read the saved data. If the store has lost its objects during the pause, the job then waits for `instep recover`, which gives up the committed steps.
If the third host is lost before it is told to replay, the same faults cost no reload and no step, since the two save a new snapshot.

**Cause.** The ledger recorded a result that only one member has hashed as an open dispute (`Cause::Unconfirmed` in `record.rs`), although no two hashes have differed. Only a saved hash ends a dispute.
With no veteran left, `Worker::must_replay` in `host/workers/feeding.rs` told every worker that has computed the step to reload, before any hashes were compared. The only trial read was by the host that is now lost.

With a store, the survivor must be lost during its replay, which takes minutes with a large state. Without one, it may be lost at any time while the job waits for a second host, since its new hash can't be saved until then.

**Fix.** The record tells the two kinds of dispute apart. `Dispute::Unconfirmed` ends when the member that was to replay leaves. Returning members then report their hashes as if it had been lost
before its replay: two that agree confirm the result, and a single one gets a trial read before it replays. If some hash has differed, the dispute is an open one as before, and outlasts the member.

**Test.** `crates/sim/tests/scripts/returning_members.rs`. On real processes, the jobs `replaying_survivor_is_lost` and `survivor_and_store_are_lost` of the check showed it.

**Cost.** None in time. The ledger's record has one more kind of dispute.
