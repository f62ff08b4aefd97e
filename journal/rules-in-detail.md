# The rules in detail

Status: current.

The manual says what a user can act on. These are the cases and timings behind it, which were moved here from it ([why](manual.md)).

## How the state is checked
| when | the check |
| --- | --- |
| in every step | The members hash the whole state between them after `apply`, and again as they end the next step, which is agreed only if the two are equal. Members that have changed the state load it again, or get a `UsageError` if all have. |
| a member drifts | It is found at once among two or three members, and within 256 steps among more. A lone member outranks those who join it, so its drift shows only when a replay is refused. Under `--max-workers 1`, spares hash each result too, and are waited for up to three steps' time or a second. |
| members differ, and no saved hash or majority decides | All load the state again, and only a replay is believed. Each keeps its state until its own host has all that rebuilds it. If that data is lost, they wait for an operator, and their `timeout` doesn't run. A worker that is found wrong three times fails with `StateMismatch`, is not restarted, and its host exits with 1. |
| only one of a step's several members lives to hash its result | That one replays the step, unless a spare or a prompt replacement confirms its hash. This costs time and no data, since it keeps its state until its host has the snapshot and the whole log. If the saved data can't be read, its state is saved as a reserve, and the job waits for that data, for a member that returns with the same hash, or for `instep recover`. |
| one worker replays a step of several members, and no hash of it is saved | Nothing rests on that until two computations agree. If no other worker confirms it in 2 s, it replays again, unless the saved data can't be read, or the ledger shows that a later step was agreed. |
| after a replay, and at the end of a loop | The worker's whole state must have the saved hash. The newest result's hash is saved within half a second. |
| a snapshot is taken | It counts only if its bytes have the hash of that step's result, and the leader has found each of its objects in the store. Hashes that were taken in a `flush` or after a `break`, where the state may be borrowed, never vouch for one. |

Each of n members hashes about 2/n of the state twice a step, at 8 GB/s. Up to seven members each hashes all of it, and up to 32 MiB too, though among twelve or more hosts only one worker of each host does.

## Where a committed step is
| | with `--store` | without one |
| --- | --- | --- |
| a step is committed when | the leader has found its results, or a snapshot that includes it, in the store, and then the record is there | its results have their copies, and then the record is in the ledger and synced by every host |
| a deposed leader is stopped by | a fence: the next record's number is taken, and records are put only if absent | the ledger's compare-and-append, and the hosts' promises |
| the ledger is | for election and membership, so losing it loses nothing | the authority, which a starting leader checks against a quorum of hosts |
| host disks are | a cache | the data, and the witnesses against a ledger that was rolled back |

With a store, a disk is waited for in three cases only: to record the move to a job's first store, to record a snapshot before a full store drops the one before it, and to sync a new leader's fence before a worker learns that its step was given up.

The window of uncommitted steps never exceeds a member's budget, but any one step fits an empty one.

While one member's host is left, no healthy survivor reloads. [The two exceptions](when-d7-yields.md) are a sole survivor, member or spare, whose result no hash confirms, and a learner whose replay differs from that of a sole survivor that is then lost.

## Copies, without a store
Members, learners and spares count, even with a slow disk. A host doesn't count while it is leaving, has been silent for 0.25 to 0.65 s, or has a disk that
fails or has hung for 5 to 21 s. Nor does one that is no member and can't reach the sources, or has copied in vain for 10 s.

**One copy is not enough for a job that has had two.** A host that is left alone commits nothing until any second host comes, so a job of two hosts stands still
while one is paused. `--copies 1` turns this off. The last host goes on alone only if all others have left in good order or say that their disks fail,
if its disk has lacked a piece for 300 s, or after `instep recover --accept-data-loss`.

A lone, removed or cut-off host whose disk lacks a piece saves an emergency snapshot, which no commit record names. If no absent host returns, `instep recover`
goes on from it. It may have agreed steps that never get receipts, and those are applied once.

A snapshot deletes the one before it, so with too few copies it also waits for an unreachable host that has some of that data. After 30 s it is committed if it survives as many
lost disks as the steps do without it, or, if a piece has no checked copy, once it has two. If the last snapshot can't get its copies for 35 s, and the disks that are heard have every committed step, the job ends with a warning and keeps the log.

A disk that has lost its commit record counts as
away, and if it has pieces of unknown steps, the leader waits for their record or for `instep recover`. A leader that keeps running needs no quorum.

A host with one of the last copies waits 20 s after a notice for a successor, or 40 s for one that has just gone away. It then stays while the copy makes progress, for up to ten minutes.

## A store that loses objects
When an object is lost or damaged, or its reads fail ten times or for 20 s while others succeed, no further step is committed until
a new snapshot has replaced it. Meanwhile the job relies on its hosts. `survives` says `AT RISK` from an object's first failed read, and while the store can't be listed or lists one as too short, also in a job without members.
A commit record that only gives errors is not replaced, and SlowDown is no failure. Known damage is kept in the ledger, so it outlasts the leader. Errors alone never make the job give a step up.
After the last step, hosts keep the last snapshot's slices in memory, and repair the store from there too.

## Who is waited for
| a member that | is removed |
| --- | --- |
| has exited | at once |
| is silent while others wait | after 0.3 s; down to 0.15 s within a minute of another loss; up to 0.8 s if it has lately stalled, and 2 s if several hosts have lately stalled and returned |
| is alive, and keeps most others waiting | after three typical steps, and at least 1 s |
| is in its first step, or one of the job's first three | after four times the others' time and 5 s more, or 30 s more if fewer than half wait; and a second more for each GB of state |
| is a straggler in step after step | at a step boundary, once the rest would be 1.2 times as fast without it. This needs 16 members, and takes at most a quarter of them |
| has a line eight times as slow as the median, which holds the all-reduce up | at a step boundary, if the rest get more done without it, and until its line has healed. This takes at most a quarter of the hosts, and `instep status` names the line |
| is still in its loop after `instep stop`, or when half have ended theirs | after at least 10 s. If fewer have ended theirs, or they left by `break`, it may take half of their `timeout` |

A live member is removed only if the job can go on without it. Whoever gets its samples next has four times as long, since they may be the cause.
A first step that is slow for everyone, as with compilation, removes nobody. If some workers are slow by design, give `--patience`.

A host's link to the leader that stalls is bypassed through two other hosts, for up to 4 s. Agents and coordinators lower their control thread's niceness by 10 if they may, which keeps the timeout short on busy machines.

A link between two hosts that stalls is bypassed through a relay host. If that fails repeatedly, one end is removed: a newcomer, or else the host with
more failed links. It stays out until it can dial the other end, and for 1 s, then 8 s, then 64 s. `instep status` shows whom a host can't reach.
When four or more unrelated links fail, none is blamed. If they stay dead for 10 s, the job keeps the connected part with the most workers.

**An overloaded job gets slower, and removes nobody.** While many hosts are late, or the leader is behind, the time limits grow by three times the recent delay, and by 10 s at most. Two seconds after the last delay, [1.6 s are left](waits-that-feed-themselves.md).
A starting job waits while hosts keep arriving, for up to 30 s. They pass the state on to each other, so the store serves it about once.

## Workers and loops
- A job without a token that runs as "nobody" in a user namespace is refused.
- A worker that gives one step up three times is removed for a while, and after ten tries and 20 s it gets a `UsageError`. If the same samples make three hosts give up for 60 s, or crash ten workers, every worker gets one that names them. `instep status` names them from the third crash on.
- A worker whose gradients are not finite in 20 steps while another's are gets `HostError`, and the job goes on without it. Four sound steps cancel one of the 20. After 128 such steps in a row from any source, the next is a `MismatchError`. A loop that ends with three quarters of its last 64 steps skipped raises an error in place of finishing, unless a loss scale may still be backing off.
- A loop ends as `"stopped"` after 10 s and a warning if the others have left. A preempted worker whose last steps can't be saved for 3 s or three steps' time exits with 0 and without their receipts.
- A job that is already beyond `until` ends at its newest step. A short last step is shared evenly. A job has finished only once a worker has closed it, which `with` does unless an exception may have left the state half updated.
- A weight is zero, or from 1e-12 to 1e15. The prefix `instep::` of a tensor's name is reserved.
- Unless the program has its own `sys.excepthook`, `join` sets one that keeps the workers' tracebacks from mixing.
- While a job is open, objects from before `join` are frozen with `gc.freeze` between full collections, so `gc.get_objects()` doesn't list them.
- In an export, tied weights are under each name, a name that is taken gets a `'`, and a type that safetensors lacks is written as bytes. Only its owner may read the file. With `--store`, the export marks what it reads with an object under `holds/`.
- The bound that a dry run of `instep recover` prints is kept in the ledger and in `$XDG_STATE_HOME/instep/dry-runs`. Errors and slowness never count as an answer that a piece is lacking.
