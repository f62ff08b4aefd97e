# `flush` waits for the hash of the whole state

Status: current.

## The problem
The manual tells a program to check `job.flush()` before it publishes its weights, and the trainers do so before each checkpoint. `flush` waited only for the commit,
which says that the step's gradients are saved, and nothing about what `apply` made of them. A member with a flipped bit got `True` ([3803](bugs/3803-flush-vouches-for-a-drifted-state.md)).

The difficulty is that a worker in `flush` takes no step, and the next step is what usually settles a hash. Any wait for something that needs that step is a deadlock.

## The options
| option | why not |
| --- | --- |
| Compare with the sum of the first reports, which the members are sent anyway. | That sum may be made of the drifted member's own report. |
| Wait for the saved hash, as the end of a loop does. | A dispute is settled only by the next step. After `commit` it would also cost a further commit record, half a second later. |
| Return `False` whenever the hash is not saved yet. | A sound job would hardly ever get `True` after `commit`. |
| **Ask the leader, which answers from the reports that it has, or says that it can't.** | This was built. |

## The rule
Every member already hashes all of a result before its loop gets it, so `flush` hashes nothing, and a state that the loop has borrowed is judged as it was. A worker that has only replayed the step
hashes it then, unless it was compared with a saved hash. The host answers if the hash is saved, or if the worker was the step's only member (`host/workers/confirmation.rs`).
Otherwise the leader does (`coordinator/integrity/result_hash/flushes.rs`). Both files begin with their tables.

- The asker's whole hash counts as one vote on every block. So the loss of one of a share's two hashers fails no flush but that of the other one.
- In a dispute, a whole hash that more than half of the members have is confirmed. Among three members, the two sound ones therefore get `True`. Without such a majority, all get `False`.
- A member that is awake and has not reported is awaited for 10 s, or `--patience`. One that is lost or silent is awaited for a second. Both waits add the time for a hash.
- A sole survivor gets `False`, since only its replay can confirm it.

`aside` and the end of the `with` block flush too, but vouch for nothing, so they don't wait for the hash.

A worker whose hash differs gets `False`, and is healed by the usual comparisons. Among more than three members that may take up to 256 steps. Reloading it at once would
add a second way of finding a member wrong, inside a step that it may have begun.

## Cost
One round trip to the leader for each flush that no saved hash answers, and the wait for the members whose `apply` is slower. Like `commit`, such a flush waits while there is no leader.

## Tests
`crates/sim/tests/scripts/flushes.rs` and scenario 3803.
