# Without a store, a job stands still on a sole member that no other host reaches

Status: open.

**How it showed.** One of 96 set-ups with cut links stalled, with three hosts, no store and a restarted leader. Its script is gone. A search over the cut, its moment and the restart found one stall, which needs no restart.
Of two members, one is cut off from the other and from a third host that has not yet taken a step. The [first removal](407-healthy-hosts-removed-for-a-faulty-one.md) hits the healthy member. No step is committed until the cut ends.
If the third host had taken a step, the job went on in every set-up, with or without a restart.
Who found it was not recorded.

**Cause.** The member that is left [needs a second host](704-716-one-copy.md) to commit, and none can fetch from it. Only a further failed link would show that it is the faulty one, and the third host gets no step in which its link could fail.

**Way out.** `status` says that the job waits for a second host, and offers to evict the healthy one and go on with one copy. Under `commit`, evicting the member instead lets the two healthy hosts go on (`it_does_so_if_it_is_evicted`).

**Test.** `without_a_store_a_sole_member_that_nobody_reaches_makes_way` in `crates/sim/tests/scripts/links.rs` is expected to fail.

**Attempts.** A third host that is there before the removal is now [a witness](407-healthy-hosts-removed-for-a-faulty-one.md), so the stall needs one that comes later. The script was changed to that. Admitting a learner while a step waits for a second host might do under `commit`. Under `advance` the member has by then applied dozens of steps that only it has, which would have to be given up.
