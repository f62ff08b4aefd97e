# A spare that was left as the only member saved no reserve

Status: fixed. It is fixed in the simulator. The fix has had no independent review, and the case has not been run with real processes.

**How it showed.** Without a store, a spare was cut off and then admitted in place of a lost member. All other members were lost with their disks before it was removed again.
The leader kept ordering a snapshot of step 20 from a worker that had step 15. When that host was killed too, `instep recover` gave up every step.
A developer's script for [an earlier fix](spare-whose-hash-was-not-kept.md) found it.

| cause | fix |
| --- | --- |
| The newest commit record waited for a second host, and its snapshot had released step 16. The last committed record ended at step 8. So the host knew of neither the step nor the snapshot as something to download. No download failed, and the member never counted as stranded. | A worker is also stranded if its next step is covered only by the waiting record, can't be had, and no step has been agreed for a second (`host/supply.rs`). The leader then removes it, as it does any stranded newcomer. |
| As a spare it offered nothing. It had replayed its last steps without hashing, and its host looked for the members' hash only in the log. | A state from before the snapshot is also offered if the job has kept its hash (`host/workers/last_copy.rs`). The leader already proved such snapshots against that hash. |

A step also counts as out of reach if it is still in that record's log, and 64 requests in a row have found it in nobody's memory. Only a unit test covers this, since none of the scripts that were tried needed it.

**Test.** `so_it_does_if_it_is_still_a_member_when_the_others_are_lost` in `crates/sim/tests/scripts/removed_member.rs` fails without the fix, and with only its first half.
It also passed with six delays from 50 to 300 ms in twelve timings each, and with the others lost at four other moments. When the spare's replay was made to drift, the leader refused the snapshot.

**Cost.** A newcomer may be removed while a slow commit would still have let it catch up. It is admitted again later. No format or message has changed.

**Failed attempts.** The first let a stranded member offer its state as a spare does. It was not traced, but this member never counted as stranded.
The second counted repeated misses in memory as a failure. That was not enough, since the host never asked for the step.
