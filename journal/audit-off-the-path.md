# Taking the audit off the step's path

## The problem
After `apply`, each member hashed its share of the state. Then it either hashed the whole state, if that had at most 32 MiB, or waited until the leader had
everybody's hashes. Only then did its loop get the state. So 512 workers with 12 MiB each read 6 GB more in every step, and workers with a larger state all waited
for the slowest `apply`. Both served one rare case: every hasher of some block is lost before it has reported, and the loops then change that block unseen.

## The options
| option | verdict |
| --- | --- |
| Hash the share on another thread, behind the loop | It would race with the loop, whose changes are what the hash is to find. |
| Believe the survivors if a block has no hash | A change by the loops would get into the model unseen. |
| Hash each block on three hosts in place of two | Not built. It makes every share half as large again, on the path, and only makes the replay rarer. Two hashers are half of the ranks apart, so with twelve hosts they never share one. Among 512 workers with 12 MiB, each block has ten anyway. |
| **Go on at once, and replay the step in the rare case** | Chosen. |

## The design
With a store, and no host that has more than a twelfth of the members, a member goes on as soon as it has hashed its share (`JobState::defers_audit`). If the next step ends
and a block still has no hash from before the loops, the leader holds that step's agreement, and any snapshot, until one worker has replayed the step
(`coordinator/integrity/uncovered_result.rs`). While steps are committed by snapshot, the hosts have the results in memory, so the replay needs no other rule.
If the saved data can't be read, the members have the only state, and are believed if they agree.

A worker whose last hash took over 0.4 ms tells its agent that it has submitted everything before it hashes again, so the last round runs beside that hash.

## What each change gains
The median step on a quiet machine with 32 cores, in single runs of 10 to 12 s, with one change switched off at a time ([how](wake-ups.md#how-it-was-measured)).

| | calm.toml with a store | medium.toml |
| --- | --- | --- |
| all changes | 320 ms | 387 to 393 ms |
| without the deferred audit | 394 ms | 421 ms |
| without the message before the closing hash | it is not sent | 389 ms |

The message could gain the 0.7 ms that the closing hash takes there, which these runs can't resolve. At 15.8 GB that hash takes about 23 ms, by arithmetic.

## What it costs
If all but one of twelve or more hosts are lost in one step, and the survivor drifts in that very step, it gets the error for a changed state and is not healed.
[That limit](bugs/drift-taken-for-a-change.md) used to apply only to states above 32 MiB. No wrong step is committed.

After a loss of many hosts at once, one healthy member may replay, and [the drill then fails the run](bugs/drill-fails-for-a-replay-of-lost-hashers.md).

## Tests
`crates/sim/tests/scripts/uncovered_results.rs`.
