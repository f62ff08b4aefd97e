# 710: A slow download lost its hold after six snapshots

Status: fixed.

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

**Fix.** When a record has to release a log that is still held, both keep its description in a `HeldLog`, by the same rule. The store keeps those objects while it has room. The bound in bytes is as before.

Without a store, hosts trim their disks by the record, so the leader tells them every second from which step to keep their pieces. That part was known as KH2.

**Test.** `a_download_is_finished_although_no_record_can_describe_the_steps_that_pass_meanwhile` and `such_a_download_is_finished_without_a_store_too`.

## Two more: a new leader, and 50,000 steps
A new leader didn't know that part of the log, and the learner's host forgot it too. A hold also ended after 50,000 steps, however small they were.

| option | outcome |
| --- | --- |
| The host sends the description to the new leader | Not built. It may be many megabytes, and the leader needs it only to know what not to delete. |
| The leader goes by the steps in the objects' names | Chosen. It spares all that earlier leaders wrote from the lease on. The host keeps its description, and ends the lease when the whole passes the bound. |

In place of the limit in steps, each step counts as at least 512 bytes, which is about the memory of its description. So the least bound, 512 MiB, holds a million steps.

**Test.** `a_download_may_last_any_number_of_steps` (900 s at 10 ms a step), `a_long_download_outlasts_its_leader` and `a_long_download_outlasts_several_leaders`. Each also checks that the held objects are deleted afterwards.

**What remains.** The log counts against the bound of six times the state, so that a joiner can't fill the store. One that exceeds it downloads little faster than the log grows, or more slowly, and begins again.
So does one whose host is not heard for 3 s while a snapshot is committed.
