# A finished job saved no snapshot in its new store

Status: fixed.

**How it showed.** A finished job without a store was given one with `instep store`, and its hosts were started again. Their workers loaded the state and left. The command waited for "running members" until its `--timeout`,
and the new store had no snapshot. The same happened with `--accept-data-loss` after a finished job's store was lost. The command reported no success, and the disks kept what they had.
A move between two working stores was not affected, since the leader copies the snapshot. Who found it was not recorded.

**Cause.** A worker stayed for a snapshot only if the job had none of its step (`stays_for_snapshot` and `lacks_newest`). Neither asked whether that snapshot is in the job's present store.

**Fix.** With a store, a worker also stays if the snapshot of its step is of an earlier generation. The leader lets it go if the store has all that the job needs, and otherwise orders a snapshot.

**Test.** In `crates/sim/tests/scripts/store_change.rs`, `a_finished_job_that_is_run_again_saves_its_snapshot_in_its_first_store` fails without the fix. The next four cover the loss of every disk afterwards,
workers that are still members, a copied snapshot and a lost store.

**Cost.** The workers of such a run wait until the leader has listed the store. If the snapshot is missing there and no host can write it, they wait for their `timeout`.

**Attempts** for `--none`. The same rule was run for a job without a store. The first host that came saved the snapshot by itself, and the command then reported success with one copy where `--copies` was 2.
All workers left, so nothing made a second copy, and an operator who deleted the store would have depended on one disk. The wait is safer, so that rule was taken out.

A second attempt also kept the workers until the move was made, and had the snapshot wait for `--copies` hosts. The expected failure then passed, and so did about 200 scripts with kills, restarts and interrupted commands.
But a job that has fewer hosts than `--copies` then never ended: its workers waited for a host that did not exist, failed at their `timeout`, and were started again. The simulator found that in 2 of 19,200 seeds, so this was taken out too.

**Fix** for `--none`. The wait for hosts comes before the move, and ends by itself (`store/gathering.rs`). The leader keeps the workers while the command runs, and begins to copy once those of `--copies` hosts wait with the state.
After 20 s it makes do with two hosts. With one it refuses the command, so the job stays in its store and the workers exit. After the move they save a snapshot, as in the first attempt.
The tests are `a_finished_job_that_is_run_again_can_leave_its_store` and the next three. It costs those workers up to 20 s and the time of the copy. With 30 s, the simulated worker of the first host ended before the move began.

**Fix** for a store that is lost. It is given up at once, so the same wait comes before the snapshot (`LastSnapshot::poll_workers`). Otherwise the first host would replace a snapshot that has several copies with one that has a single copy.
A host that stays alone is let go after 20 s, and the command waits for another run. The tests are `a_finished_job_that_is_run_again_can_give_up_its_store_for_none` and the next.
A review of that fix found that a job of one host could then never leave. A lone host now saves the snapshot after those 20 s if the job has depended on one disk already (`a_finished_job_of_one_host_can_give_up_its_store_for_none`).

**Success with one copy.** The simulator showed that this needed neither attempt, if the job had been killed before it saved its last step's snapshot. The first host to return saved it alone, and the command succeeded.
The command now waits for two copies, unless members are running or the job asks for only one (`stays_on_one_disk`). Only its answer waits, so the workers still leave, and it then ends at its `--timeout` as for any finished job.
`a_job_that_was_killed_before_its_last_snapshot_does_not_leave_its_store_for_one_disk` fails without that.

**Review.** An independent tester tried `stays_on_one_disk` on `31042c7f`, on real processes. `instep store --none` returned at once for a running job with one host or two.
During an evaluation after the loop it waited until its timeout, and lost nothing, while a move to a store succeeded. A job that was killed before its last snapshot was not tried.
