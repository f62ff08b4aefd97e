# L16: A replay of the very last step is not checked

Status: limit. It is fixed for a step with several members. What is left is a limit: a fault that repeats itself, and a job of one worker.

**How it showed.** Every machine dies just after a step is applied, before the hash of its result is saved. A lone worker replays that step to another result, and is believed.
That takes an `apply` which gives the same bits for all earlier steps of the log and others for this one, or a fault of the machine in just that step. No step and no sample is lost.
An independent review of `17b4704` took this from the documented limits of the promises, and counted it as a bug.

**Cause.** A step is applied after it is committed, so the hash of its result is saved later: with the next step, or after half a second ([more](../state-hash.md#the-last-step)).

**Fix.** Under `advance` a step is applied while its log is saved. If the result's hash is known by then, the record that commits the step now carries it. Otherwise the next record does, at once.
Under `commit`, and under `advance` if `apply` takes longer than saving, the gap stays.

A spare was also believed although its reported hash differed from that of a sole survivor, if the survivor was lost before its own replay. Such a spare is now treated as the survivor would have been: its host reads
the saved data, and it replays the step again (`nor_is_it_if_the_survivor_is_lost_before_its_replay` in `unconfirmed_results.rs`, which fails without the fix). That costs a sound spare one reload if the survivor had drifted, or a wait for `instep recover` if the saved data is lost too.
If that step was the last of its loop, a spare with a large state still returned from the loop with its wrong state. Its host had given that state up as unchecked, and so released the worker without any check.
The worker is now told to load the state again (`nor_does_it_end_its_loop_with_that_state`, which fails without the fix). That costs a sound spare one reload. A review found [three ways round that](replay-that-was-not-reported.md), which are fixed.

A spare with a notice was released at the end of its loop without waiting for a saved hash, and returned as `"finished"` even if it had drifted. An independent review found that. Telling it to reload came too late, since the notice releases it first.
Now a worker that leaves with a replay that nothing has checked ends as `"preempted"` (`a_spare_whose_host_gets_a_notice_does_not_end_its_loop_with_a_state_that_has_drifted`, which fails without the fix). That costs a sound spare the outcome `"finished"`, and takes a new message from the agent.

**A lone replay is repeated until two results agree.** If no member had reported any hash, a lone spare's result was saved unchecked. Now nothing rests on one worker's replay of a step that had several
members, unless a member, another worker's replay or an earlier replay has the same hash (`coordinator/integrity/lone_replay.rs`). The leader waits two seconds for another worker, and has the host read the saved data.
It then puts the hash in the ledger, and that entry makes the worker load the state again. So a replay can't confirm itself, whoever leads.

**If the saved data can't be read again,** that worker used to be believed after 30 s, so a brown-out of the store let a drifted replay become the job's state. Now its hash proves only a reserve, as a sole survivor's does, and its host keeps reading.
The job waits for that read, for another worker's hash or for `instep recover` (`lone_replays.rs`, whose scripts fail without the fix). A read that has succeeded counts whatever the store lacks, since the host keeps what it has read.

**A spare with a large state** does not hash at every step. It gave up its replay as soon as the members were gone, so `instep recover` lost steps if the saved data was lost too.
That state is now in doubt, like a disputed one (`host/workers/doubt.rs`), and is dropped only once its host has read all that rebuilds it. If that data can be fetched from nowhere, the state is kept and counts as a lone replay:
it becomes a reserve, and the job waits as above (`so_does_that_of_a_spare_with_a_large_state`, which fails without the fix). No saved type and no message changed.

Counting it as a lone replay at once would have been shorter. But its last few steps have met no saved hash, so two spares with the same fault could confirm each other while a reload would show that fault. Now they can only if the data is out of reach.
The leader believes a lone replay of a step that had one member, or after a loop's change to the state. An unchecked state was therefore dropped at once in those two cases, until [one rule](../keeping-the-only-copy.md) covered them too.

An independent test also found that a sole survivor waited for `instep recover` on a sound store, from `instep store` until the next snapshot. Any snapshot of an earlier generation counted as lost. With a store it now counts once it has been looked up
(`nor_does_it_if_the_snapshot_is_from_before_a_move_to_that_store`).

The same rule covers the replay of a sole survivor. A sound survivor whose replay drifted used to be believed, against its own right result.

Two earlier attempts ordered a single further replay. That only put one unchecked result in the place of another, so they were undone.

It costs a sound lone worker two seconds and a second load, and only if no hash of the result was saved or reported. A survivor that had drifted now replays twice. So does a sound one that had hashed only a share, if the leader
changes during its replay. The simulator's checker excuses one such load of a sound worker for each result.

**What is left.** A job of one worker computes every step once. Its replay of the last step is as well checked as each step that it takes, and repeating only that one would make every restart load the state twice.

No design can find a fault that repeats itself. Let `apply` compute the last step, show its result to the user, as by logging the loss, and let the power fail before it returns. The result has been seen, and the runtime has had no turn
to hash it. The disks are then the same whether that `apply` was `f`, or a `g` that equals `f` on all earlier steps. A restart with `f` must go on in the first case and be refused in the second.
Under `advance` the whole loop sees the result before anything is saved, which is its purpose. Replaying the step twice doesn't help, since `f` agrees with itself in both cases. A hash on the host's own disk
comes after `apply` too, and a job with a store may neither wait for those disks nor count on them.

**Attempts.** Both tried for less: that no worker has a receipt before the result's hash is saved. Hosts withheld the news of a commit until a record had that hash, the leader saved each hash at once, and `commit` waited for that.

| | the wait has no limit | the host ends it at a dispute, at the worker's removal, or after 1 s |
| --- | --- | --- |
| seeds that hung | 5 of 4,000 | none of 2,000 |
| scripts that failed | 6 | 8 of 505, and none without the wait |
| a step of two workers with `commit` and a store in a directory, on a busy machine | 24 ms in place of 15 | 27 to 36 ms in place of 19 to 20 |

In one of those eight a healthy member was removed as late, and in one the store held more records than is allowed, since each step had two. The other six were read and not traced: they seem to depend on when `commit` returns.
The script below failed in both attempts. The limit that ends the hangs also gives the receipt without the hash whenever the leader or the store stalls first, or the hashers of a share die first.
So the second attempt kept no promise that could be stated, and was undone too. Saving each hash at once without any wait made five scripts fail.

**Test.** `the_record_that_commits_an_applied_step_has_the_hash_of_its_result` in `crates/sim/tests/scripts/result_hashes.rs`, which fails without the fix.
`a_replay_of_the_very_last_step_must_give_the_result_that_the_members_had` in `crates/sim/tests/scripts/limits.rs` shows the limit for a job of one worker, and is expected to fail.
`a_drifted_spares_state_is_not_saved_although_no_member_has_reported_a_hash` in `unconfirmed_results.rs` failed until lone replays were repeated. The two scripts after it let a later replay drift, also across a takeover.

**Cost.** Under `advance`, one more commit record in a step whose hash arrives while its record is on the way to the store.

**Review.** An independent review found nothing to fix in the part that was kept. In the simulator it also holds among four, six and eight members with a store, of which one comes back alone
(`a_lone_replay_is_checked_by_the_hash_that_several_members_had_before_the_commit`).

**Review.** An independent tester found that `e627213d` covered only a state too large to be hashed at every step. `636d8caa` covers the rest if the last step had several members. **On that commit, a drifted spare beside a single member still ended as `"finished"` after a notice,** in 3 of 3 runs on real processes ([details](../readings/testers-handover.md)).
That is now fixed as the tester proposed: a worker that has replayed steps counts as unchecked in the last step, however many members that had. `nor_does_a_spare_with_a_small_state_beside_a_single_member` fails without the fix.
