# A spare saved no reserve, since the job had not kept the hash of its state

**Status:** partly fixed. It is left if a snapshot is committed before the spare is missed.

**How it showed.** Without a store, a spare was out of touch while the members saved newer snapshots, and all members were then lost with their disks. The spare saved nothing, and `instep recover` gave up every step.
An independent review found two such cases in 96 scripts, as it attacked the rule that [such a state needs the members' hash](drifted-reserve.md).

| case | cause | fix (`record.rs`) |
| --- | --- | --- |
| The spare's host was paused, and steps took 7 s. | The next result waited on its links, so it applied that step when it woke. The job had kept only the hashes before that step. | The hash of the step during which a spare stops following is kept too. |
| Nothing reached the spare, but it was heard. | It stayed a listener for 2.5 s, and the hashes of 2 s were kept. | Those of 4 s are kept. |

**Test.** `a_spare_that_was_paused_saves_its_state_although_it_applies_one_more_step` and the next in `crates/sim/tests/scripts/removed_member.rs`, which fail without the fix.

**Cost.** The ledger's state has one more flag. Each lost spare and each takeover adds up to twice as many hashes, so older ones are [left to the archive](reserve-whose-hash-was-dropped.md) sooner.

**What is left.** A later independent review found a third case. Nothing reaches the spare, a member is lost, and the job commits a new snapshot before it misses the spare. That snapshot releases the steps whose hashes were to be kept.
The spare is then admitted, and removed as a member. If all other disks are lost later, `instep recover` gives up every step. `so_it_does_if_it_takes_a_lost_members_place_before_it_is_missed` is expected to fail.
Keeping the hashes of 4 s after such a removal too was tried and did not help, since they were gone by then. They would have to be kept whenever a snapshot is committed while a spare follows.
