# A job of one worker replays twice after its ledger has gone back

Status: fixed. It cost one load and one replay, and no step.

**How it showed.** One seed of `instep-sim --always snapshots` failed with "needless reload". The job has one machine and one worker, and its ledger is restored from a backup. After a later restart, the worker replays
the last step, and is then told to do so again, since "nothing confirms a lone replay".

**Cause,** by reading. `JobState::had_several_members` looks the step's epoch up in the ledger's history. If that has forgotten the epoch, the step may have had several members, and its result then needs a second hash.
The oracle knows that it had one.

**Fix.** A commit record names the last epoch that had one member (`CommitRecord::lone_epoch`). Believing every lone replay of a forgotten epoch would be wrong for a larger job.

**What lost.** The first fix put a flag in every step. That adds a byte for each step of the log to every commit record, and two scripts with a log of 1,100 steps then got their snapshot earlier. It is the commit "Let a step say that it had one member".

**Test.** `the_worker_of_a_job_of_one_replays_its_last_step_once_after_the_ledger_is_lost`, which fails without the fix. The long sweeps had the same failure in 1000009293 and 1004038305, which now pass, and in 1005029149, which was [an error of the simulator](open-seeds-of-the-long-sweeps.md).
