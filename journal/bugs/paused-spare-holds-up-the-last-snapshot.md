# A spare that was paused after its loop held up every try at the last snapshot

Status: fixed.

**How it showed.** In the simulator, with a store or without, a spare's worker was paused after its loop had ended, and a new leader ordered the last snapshot again. The job did not
end while the pause lasted. Who found it was not recorded.

**Cause.** Every worker that waits for the last snapshot is asked to hash the state. A member that stays silent is removed, but nothing removes a spare.

**Fix.** A spare whose process has been silent for 3 s is not asked, if members are. With no member at all, [another rule](paused-spare-and-no-members.md) applies.
An attempt to reach that case, by running a job again only to save its last snapshot, failed: a worker was admitted, and the snapshot was saved.

**Test.** `a_spare_that_is_paused_after_its_loop_does_not_hold_up_every_try_at_the_last_snapshot` in `crates/sim/tests/scripts/failed_copies.rs`, which fails without the fix.

**Cost.** The state of such a spare is not compared with the members'.

**Review.** A second independent review tried pausing the spare's whole host, which held nothing up, and killing the members' workers, and found that this
[reaches the case with no member](paused-spare-and-no-members.md).
