# The last members saved no snapshot when they were evicted

Status: fixed.

**How it showed.** Two independent testers found it on real processes, on `a744dcd5` and `7f509a9f`. An operator evicted the three members' hosts of a job without a store, while their replacements' programs were starting.
The hosts exited at once, and **the committed steps were lost** with their disks (B19, D54). Evicting a job's only host left a snapshot of step 0, where a notice leaves one of the last step.

**Cause.** Members that all leave after a notice stay members until they have saved a snapshot. Evicted members were removed at once, and nothing but a snapshot of the last step was handed over.

**Fix.** [Handing over the log](last-members-leave-with-every-copy.md) ended the loss: both testers' scenarios held on `31042c7f`, in one run each.
Now an eviction that would leave a job without a store with no member is also recorded without removing them (`Admission::at_commit`). They leave as after a notice, at most one step later.

**Test.** `the_last_members_save_a_snapshot_when_they_are_evicted` in `crates/sim/tests/scripts/notice.rs` fails without the second part. On real processes, the evicted only host now leaves a snapshot of its last step.

**Cost.** `instep evict` of the last members may take one more step, and the time of a snapshot.

**What is not covered.** An eviction still takes effect if no commit comes for 2 s and three typical steps, since it must free the job from a worker that hangs. A snapshot that takes longer may be abandoned.
The steps are then in the log, which is handed over. A job with a store saves no snapshot for an eviction, since the store has its log.

**Review.** An independent tester evicted the last one or two members on real processes, with and without a spare that stays, and with one member paused. No step was lost, and no running host was kept for more than 3 s ([details](../readings/testers-handover.md)).
