# A spare saved no reserve, since the job had not kept the hash of its state

Status: fixed. The [last case](spare-left-as-the-only-member.md) has an entry of its own.

**How it showed.** Without a store, a spare was out of touch while the members saved newer snapshots, and all members were then lost with their disks. The spare saved nothing, and `instep recover` gave up every step.
An independent review found two such cases in 96 scripts, as it attacked the rule that [such a state needs the members' hash](drifted-reserve.md).

| case | cause | fix (`record.rs`) |
| --- | --- | --- |
| The spare's host was paused, and steps took 7 s. | The next result waited on its links, so it applied that step when it woke. The job had kept only the hashes before that step. | The hash of the step during which a spare stops following is kept too. |
| Nothing reached the spare, but it was heard. | It stayed a listener for 2.5 s, and the hashes of 2 s were kept. | Those of 4 s are kept. |
| The same, and a member was lost meanwhile. A later independent review found this. | The new snapshot released the steps whose hashes were to be kept. The spare was then admitted, and removed as a member, for which only two hashes are kept. | A snapshot keeps the hashes of the last 4 s if the job has a spare or a newcomer, or has just removed a host. So does a removal, if two or more epochs have begun since the last step. The second rule alone was tried, and did not help. |
| The same, and the spare was more than two steps behind. An independent tester lost every step that way in 5 of 5 runs with real processes, after the fix above. | The member's removal had kept two hashes, and no older one could be added after them. | Hashes are inserted in order. |

**Test.** `a_spare_that_was_paused_saves_its_state_although_it_applies_one_more_step` and the next three in `crates/sim/tests/scripts/removed_member.rs`, which fail without the fix.

**Cost.** The ledger's state has one more flag. Each lost spare and each takeover adds up to twice as many hashes, so older ones are [left to the archive](reserve-whose-hash-was-dropped.md) sooner.
Each such snapshot adds up to 128 hashes, and one at most if a step takes more than 4 s.

**Review.** An independent tester tried the third case on `d8fc1151`, on real processes. It held if the member was lost at once, or 0.45 s or more after the cut. But with 0.2 or 0.3 s, `instep recover` **gave up every step** in five runs of five.
The spare was then more than two steps behind. The member's removal had kept two hashes, and `keep_hashes` added none that was older than those.

**Review.** An independent tester reran the last case of the table on real processes, on `636d8caa`, and it held in 4 of 4 runs ([details](../readings/testers-handover.md)).

The script for the last row found [another way to lose every step](spare-left-as-the-only-member.md).
