# No worker drops what may be the only copy

Status: current.

## The problem
A worker's memory is the job's only copy whenever the members and the saved data are lost together, and nobody knows that until somebody reads the data. The last known loss was of this kind.
A spare whose replay no hash had checked kept it only if the step had several members, because the leader believes a lone replay of any other step. Reading every caller of `Worker::forget_state` found three more:

| a worker whose state nothing had shown to be wrong | it |
| --- | --- |
| had followed a single member, or members whose loops had changed the state | dropped it when they were lost |
| was admitted, and had waited 10 s for a saved hash | dropped it, although it might be the right side of a contest |
| lost the hash that was to check it, with the steps that a new leader gave up | dropped it, also if `instep recover` had just counted on it |
| was a spare, when the members' loops had changed the state | got the error at once, and exited, even with a checked state |

## The rule
**A state that is not known to be wrong goes only once another copy is known to exist.** The first three cases are now the same doubt (`host/workers/doubt.rs`), which ends when the host has read all that rebuilds the state.
If that data is out of reach and no member is left, the worker keeps its state, and its roster says that it is unchecked. The leader then treats it as a lone replay however many members the step had: it becomes a reserve, and the job waits for the data or for `instep recover`.

The error for a changed state waits until the store has been listed, or the hosts heard, since the members went. If a piece is missing, the spare first saves a snapshot.

| option | why not |
| --- | --- |
| Keep the state, and believe it like any lone replay of a single member's step. | A small state has met a saved hash at every step but the last. A large one has skipped several, so a drift in those would become the job's state in silence. |
| Repeat every lone replay, also of a single member's step. | Every restart of a job of one worker would load the state twice. |
| Have the spare read all saved data before its error. | It would exit and take what it had read along, so the read shows no more than a listing and the scrub do, and costs a whole download. |

**Cost.** A joiner with a large state whose only member is lost downloads the snapshot and the log before it drops its state, and no longer after. A spare gets the error for a changed state up to one listing later, which is 2 s in a small store.

## A sole survivor waited more than it had to
- **Its own disk had what the store had lost.** Its host's read succeeded, and the leader went by the store's faults all the same. A complete read now counts if the job has a store and the worker stays in its loop. Counting it always failed six scripts.
  A worker in `flush` or `close` was told to replay and saved nothing. Without a store, a survivor reloaded although the others were only cut off from the leader, and it could not have gone on alone.
  Keeping the finished read when the belief is withdrawn was wrong too, since the replay then skipped the two seconds in which another worker may confirm the result.
- **The leader was lost after `instep recover`.** The checkpoint that begins the command's term now names the accepted attempt (`JobState::accepted_result`).
- **`status` named a missing piece** if the survivor had been removed and admitted again, since a newcomer doesn't count as having the state. One that has hashed the result now does.

Does the rule stop an ordinary job of two hosts after a plain kill? With a store, no. With the default copies each disk has every piece, apart from the moments after a join, so the survivor replays the step. With `--copies 1` it lacks a piece that went with the other host.
The state before the step is overwritten by then, so nothing can compute the result again, and the wait is [the price of the rule](bugs/drift-that-nobody-else-has-hashed.md).

## `instep store` during that wait
The command needs a new snapshot, which the wait withholds, so it ran until its timeout. A test met this once in CI, when its kill came between a step's agreement and the report of its hash.
It now fails as soon as the survivor's host has failed to read the saved data, and names the wait. It says whether the job has moved by then. Failing at the mere wait would refuse moves that succeed a moment later.

The command could also cause that wait. A move begins a new term, whose leader began without the hashes that the last had been sent, and a host that has just been killed repeats none.
A survivor that was paused around the kill was then alone with its result, although the other member had reported the same. A coordinator now carries the reports into its own next term. Another coordinator still lacks them.

With `--copies 1`, a pause of a quarter of a second may also leave the other host as the only witness of a record. If that host is then killed, the job waits for it or for `instep recover`, and the command prints that wait. This was left as it is, since the host may be about to return.

## Kept steps during a move
After a move from the disks, the first listing found every kept step missing from the new store, and `status` left them out until the hosts had put them there. That broke D108.
A step from before a move is now listed while the hosts that are here have all of it, and no try to copy it has failed. `instep store` still waits until the store has it.

## Tests
The last four scripts of `lone_replays.rs`, the last five of `unconfirmed_results.rs`, the last of `kept_steps.rs`, and the last test of tests/test_unwitnessed_drift.py. The second and third rows of the first table have no script of their own.
