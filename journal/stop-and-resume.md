# Only a command lifts a stop

Status: current.

**The problem.** A stop lasted as long as any coordinator that had seen it. So going on took a restart of every coordinator, and each accident that looked like one lifted the stop: bugs 208, 3001, 3202, 3290, 4002, 4007, 4008, 4106 and 4203.
Their fixes had added a wait of 10 s for standbys, a slow pulse, a flag in each claim and a mark file for Slurm. [A gap remained that none could close](bugs/late-pulse-keeps-a-stop.md).

## Where the stop is kept
| option | verdict |
| --- | --- |
| A flag in the ledger that only `resume` clears | Slurm's script has a new ledger at each start, and a restored ledger may be from either side of the stop. |
| The same flag in the commit record too | When the two differ, nothing says which is newer: no step lies between a stop and its resume. |
| A count of stops and resumes, in both and on the hosts (chosen) | A starting leader takes the greatest. A `resume` names the count that it wants, so a late repetition lifts no later stop. |

The releases' stops have no count, so the first new leader lifts them, as their manual promised. All of the earlier mechanisms are deleted.
Without a store only the ledger and the hosts' memory have the count. A record on the disks would need their hosts, which have exited.

## Three choices
- **A lone `instep run` lifts the stop.** Its coordinator ends with it, so `resume` would have nobody to ask. Running it again is a command, and is how every released program adopts new settings.
- **`resume` waits until the loops have ended,** and then removes the members. The job is then just where a restart used to leave it. Lifting it earlier would let half of the loops end and half go on.
- **A starting leader takes `resume` before its term begins.** Without a store it waits for the hosts, and those would end their loops as soon as they came.

`instep stop` waits for the record in the store, unless the store is failing. Otherwise nobody could stop a job whose store is gone.
