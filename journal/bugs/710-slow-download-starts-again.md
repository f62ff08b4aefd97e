# 710: A slow download lost its hold after six snapshots

Status: open. It is partly fixed. A download still begins again if 50,000 steps pass during it, or if the leader changes after about 3,000. The log still counts against the bound, so a learner that downloads more slowly than the log grows starts again.

**How it showed.** A learner whose download took more than six snapshot intervals began again for ever, and got no error.
It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** Every snapshot that passed was kept for the learner, and counted against the bound of six times the state.

**Fix.** A host's heartbeat names the snapshot that it is downloading. The store, or else the disks, keep that one, the one before the newest, and the log. The others are deleted,
and don't count.

**Test.** `snapshots_that_no_learner_reads_are_deleted_and_do_not_end_a_hold` and `without_a_store_a_snapshot_is_kept_for_as_long_as_it_is_read`
in `crates/sim/tests/scripts/retention.rs`, which fail without the fix. Scenario 710 passes.

**Cost.** One more field in the heartbeat. A new leader doesn't know the snapshots that were replaced before its term, so those stay until the hold ends.

**Review.** An independent review ran downloads of 60 to 80 s with two learners that began 12 s apart, with a leader that was restarted halfway, and without a store. Every learner joined.
With a store, each read the state once.

## A second cause: the size of the commit record
An independent review found that a download still began again for ever if about 3,000 steps passed during it. A commit record describes every step that is held, in at most 256 KiB.
Scenario 710 therefore passed only below about 34 steps a second.

| option | outcome |
| --- | --- |
| A larger record | Not built. It only moves the limit, and an append may take 512 KiB. |
| The learner fetches the log during its download | Not built. Each step has buffers of its own, so memory would set a limit of about 6,000 steps for that scenario. |
| Both sides remember the descriptions | Chosen. The leader and the learner's host have seen them in earlier records, so nothing new is sent or saved. |

**Fix.** When a record has to release a log that is still held, both keep its description in a `HeldLog`, by the same rule. The store keeps those objects while it has room. The bound in bytes is as before, and there is one of 50,000 steps.

Without a store, hosts trim their disks by the record, so the leader tells them every second from which step to keep their pieces. That part was known as KH2.

**Limits.** A new leader doesn't know that part of the log, so the learner then begins again.

**Test.** `a_download_is_finished_although_no_record_can_describe_the_steps_that_pass_meanwhile` and `such_a_download_is_finished_without_a_store_too`.
Both limits are expected failures at the end of `retention.rs`.
