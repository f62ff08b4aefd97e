# L16: A replay of the very last step is not checked

**Status:** open. A fix is possible, and has not been tried.

**How it showed.** Every machine dies just after a step is applied, before the hash of its result is saved. A lone worker replays that step to another result, and is believed.
That takes an `apply` which gives the same bits for all earlier steps of the log and others for this one, or a fault of the machine in just that step. No step and no sample is lost.

**Cause.** A step is applied after it is committed, so the hash of its result is saved later: with the next step, or after half a second ([more](../state-hash.md#the-last-step)).

**Fix.** None yet. The loop could be kept from seeing a result until its hash is saved. Under `commit` that takes a second commit record in every step, which doubles the wait for the store
or the disks. Under `advance` the loop sees the result first by design, so only the receipt could wait.

**Test.** `a_replay_of_the_very_last_step_must_give_the_result_that_the_members_had` in `crates/sim/tests/scripts/limits.rs`, which is expected to fail.

**Cost.** None.
