# A move succeeds although the store has only half of a kept slice

Status: fixed.

**Found by** an independent review of the fixes to stores.

**How it showed.** A job got its first store, which confirmed one put of a kept step and kept half of it. `instep store` exited with 0, and the step was lost with the hosts.

**Cause.** The fix of 1251 left out the puts by which hosts fill or mend a store. `KeptScrub::handle_copied` forgets the fault on the host's word, and only the next listing, within 2 s, finds it again.

**Fix.** The fault stays until a listing that began after the put shows the slice at its full size. The puts of the log, of snapshots, of `store/restoring.rs` and of copies between stores had such a check already.

**Cost.** `instep store` waits for one more listing.

**Test.** Scenario 2503 in tests/attacks.

**What the fix uncovered.** A repeated `instep store` gave up on a slice whose holder had just come back, if its next try was not yet due. It now waits for that try.
`a_move_fails_until_the_stopped_host_with_a_kept_step_has_put_it_in_the_store`, in the simulator's scripts, showed that.
The fix also lost the log's line about a repair if a read confirmed it before a listing did. `test_a_damaged_kept_step_is_put_back_in_the_store` showed that, and both now log it.
