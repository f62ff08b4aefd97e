# A notice is one deadline, unless the worker may have the last copy

Status: current.

**The problem.** A worker that leaves waits for the commit of the steps that it has applied. It gave up after 3 s without progress, and otherwise never. So the last workers of a job [threw agreed steps away](bugs/7001-leavers-give-up-the-last-copy.md) with 22 s of their notice left, while a worker whose steps everybody had stayed until its provider killed it.

**The rule.** `protocol/src/notice.rs` has the table. The limits of the host's exit, of the kill of a hung worker and of the leader's wait for a leaver all derive from its one deadline.

## Who may have the last copy
| test | why not |
| --- | --- |
| The steps are unlogged. | With a log, uncommitted steps are only in the hosts' memory, and the same outage loses them when those hosts leave. |
| The membership has other workers. | They may be dead or leaving too. A silent member is removed only once somebody can take its place. |
| A later step has been agreed. | That proves it, but while the store is down no step is agreed, and every single leaver would stay for the whole deadline. |
| **The leader has not said, in the last 1.5 s, that a member which stays has those steps.** | Chosen. The leader hears all hosts, and a host that hears no leader errs towards staying. It needs no store, and costs a leaving host two messages a second. |

The kill of a hung worker after a notice uses the same test. It used to spare that worker while any step was uncommitted, which under `--save-every` is always.

## How long that worker stays
Staying until the provider kills it would save the most steps. But the manual promises an exit within 25 s, and a script may wait for that, so it leaves once the deadline has passed and nothing has moved for 12 s. A request to the store has stalled by then.
An evicted worker has nobody about to kill it, so only its `timeout` ends its wait.

## What failed
The first version let a host with a last copy on its disk linger for its usual 13 s after its workers. With workers that now stayed 20 s, two scripts without a store saw it leave 30 s after its notice. Past the deadline a host now lingers for 3 s, unless a leader holds it for a copy or it hears none.

It also gave a worker whose last step had outlasted the deadline no time at all for that step's commit, which tests/test_hung_worker.py showed. Every wait now lasts 3 s at least.
