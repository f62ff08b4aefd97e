# The log of the loss

Status: current.

**The problem.** Rank 0 sent each step's single numbers to the leader once, and the page remembered them in that process. A takeover emptied the charts. A step whose rank 0 died had no loss, and a step that was given up kept its own.
A user who tried a run of weeks had to write a log in `on_commit`, and to merge the files of hosts that no longer existed.

## Where it is kept
| option | for | against |
| --- | --- | --- |
| in the step's entry and the commit record | exact, and as safe as the job | The values would have to be read from the results before the vote, and a record forgets steps at each snapshot, so the history needs another home all the same. |
| objects in the store | outlives every machine | The leader lists the store every 2 s, and that would grow with the job's age. A lone run has no store. |
| **a file on each coordinator, which standbys copy from the leader** | no saved type changes, and no work before a commit | It is lost with all coordinators' disks. |

The file is appended to by a thread of its own. Steps and epochs both rise along it, so a line is found by bisection, and a start reads only its last MiB. One rule covers repeats, copying and going back: a line follows another if its step or its epoch is greater, and one with an earlier step cuts the file there.

It comes with `--http`, since standbys then have a thread that may wait for the leader, and that flag already says that the job is watched. Each standby costs the leader two statuses a second.

## How no step is missed
A report from every worker would wake each agent once more for each worker and step. So only the first and the last rank report, and every other worker keeps its last 256 steps, replayed ones too, and sends them when it gets one of those ranks.
Their hosts keep 4,096 steps, and send them at every welcome. The leader releases a step once it is committed, unless the ledger's history has a later epoch that began at or before it. After a gap it waits 2 s, since a step may have no scalars.

A step can still be missed, if the two reporters and their successors all die within it, or if a power loss takes the last second of every coordinator's file and a snapshot covers those steps.

## Metrics that name hosts
They had no such label, since each name of a spot machine is a new series. But a user could then not see which host is slow or silent. The nine series that name one share a prefix, so that one rule drops them.
The bytes are counted where messages already were, by one more atomic addition for each frame or batch, and ride on the heartbeat. The cost to a step was not measured.

## The page with many hosts
A screenshot of a drill of 200 hosts showed three faults: the tiles wrapped, no host had a name, and the first epoch's reason filled a screen. The legend now names the hosts that are learning, stalled or silent. `/metrics` was then 95 kB.
