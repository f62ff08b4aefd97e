# `instep status` vouched for a store in which a learner had found damage

Status: fixed.

**How it showed.** An independent tester of the operator's tools overwrote bytes of a stopped job's snapshot in the store, and started a new host. `instep status` said `MISSING`,
and two lines below that "the store has every committed step". An operator who believed that would discard the old hosts' disks, which had the only sound copy.

**Cause.** In a job without members, the scrub reads only a suspect object, and a learner's failed download made no object suspect.

**Fix.** The learner's report names the piece. If the store has answered without a sound copy, the scrub reads that object next, and judges it as it does any other.

**Test.** `test_status_does_not_vouch_for_a_store_in_which_a_learner_has_found_damage` in `tests/test_store_change.py`.

**Cost.** One more field in a message of version 4, and one read of the object.

**Limit.** Damage that keeps an object's size is known only once someone has read the object under the present leader.

**Review.** An independent tester tried this on `31042c7f`, on real processes. In the original case, `instep status` now says `AT RISK`, and that the store has lost part of what is committed.
