# Second readings: members that return to a believed survivor

An independent review, which wrote none of the code, judged two changes to the tests of [this fix](../bugs/drift-that-nobody-else-has-hashed.md). The rule is that of
[first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

| commit | change | verdict |
| --- | --- | --- |
| `2bf444b8` | The model drops a repeated request for a result's hashes | Accepted, by reading. A timer repeats that request, so the search had no end. The first request always arrives, and no property or limit has changed. The model's wire does lose messages at a reconnection, which the commit overlooks, so only the simulator can show that a lost request is made up for |
| `56245cc3` | The scripts of returning members keep two copies, and not three | Accepted, although its subject should have begun "Replace test:". With three copies, `an_operator_may_choose_between_the_survivor_and_a_returning_member` fails at the fifth timing. The two disks have every piece there, so the drifted survivor rightly replays, and the script demanded a wait. No assertion has changed |

The review also ran the scripts with each fix switched off. Those of returning members and of the spare fail without the comparison, the spare's fails without its own rule, and
`so_it_does_if_the_log_is_long` fails without the copy. `a_returning_member_that_agrees_with_the_survivor_costs_no_reload` and `a_survivor_replays_a_long_log_although_its_disk_is_full_or_hangs`
pass either way, since they guard against harm by the fixes. In `so_they_do_if_the_leader_changes_before_or_after_the_member_returns` the new leader waits for the absent hosts anyway,
so it shows little of a takeover. The scripts of a contest, which have a store, do.
