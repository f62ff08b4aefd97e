# A spare that was left alone dropped the only state, because it had not hashed it lately

**Status:** partly fixed. It is open if the members die before they report the hash of their last result, or the leader dies with them, and a fix for that is left to try.

**How it showed.** In the simulator, with a state of 1 GiB and no store. Every member was lost with its disk, and a spare was left. It dropped its state at once and could load no other, so every committed step was lost.
The scripts of [the reserve](no-reserve-in-four-cases.md) had a state so small that a spare hashes it at every step.

**Cause.** A spare hashes a large state only now and then. If the last members go and no saved hash can check it, it loads the state again. The leader knew the members' hash, but a lone host can commit no record that would save it.

**Fix.** Once no member with the state is left, the leader sends that hash to the hosts, before the entry that removes the members. Spares are compared with it, and keep their states if they pass.

**Test.** `a_spare_that_is_left_alone_with_a_large_state_saves_a_reserve` in `crates/sim/tests/scripts/reserve.rs`, which fails without the fix.

**Cost.** One more message.

**What is left.** Between the agreement of a step and the members' reports, nobody has a hash of its result. Nor does a leader that has restarted since. `so_does_one_whose_members_never_reported_the_hash_of_their_last_result` shows the loss, as an expected failure.
A spare could apply a step only once the hash of its result is known. Or it could keep an unchecked state until a replacement has been fetched, for an operator to accept. Neither has been tried.
