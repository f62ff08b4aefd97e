# A job of one worker replays twice after its ledger has gone back

**Status:** open. It costs one load and one replay, and no step.

**How it showed.** One seed of `instep-sim --always snapshots` failed with "needless reload". The job has one machine and one worker, and its ledger is restored from a backup. After a later restart, the worker replays
the last step, and is then told to do so again, since "nothing confirms a lone replay".

**Cause,** by reading. `JobState::had_several_members` looks the step's epoch up in the ledger's history. If that has forgotten the epoch, the step may have had several members, and its result then needs a second hash.
The oracle knows that it had one.

**What would fix it.** The step would have to record its number of members, which is a new saved field. Believing a lone replay of a forgotten epoch would be wrong for a larger job.
