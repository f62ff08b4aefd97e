# A leader that was cut off from the store during a listing never handed over

Status: fixed.

**How it showed.** In the check of the promises (`--seed 4 --only wide` on 17b4704), no step was committed for 60 s although two standbys
were running.

**Cause.** A leader counted itself hindered only while it put a record or looked objects up. After being out of touch it does neither until
it has listed the records.

**Fix.** It is also hindered if its own store is in trouble while a commit has been due for a second, whatever it has asked for.

**Test.** `a_leader_whose_commits_wait_for_a_listing_hands_over` in `crates/sim/tests/scripts/handover.rs`, which fails without the fix.

**Cost.** None.

**Review.** An independent review cut the leader off from the store on real processes and paused it for 0.6 s, so that it was out of touch, with two hosts and `advance` and with four and `commit`.
Commits stood still for 6.3 s in both.
