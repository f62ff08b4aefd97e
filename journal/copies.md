# Nothing is released until its replacement is as safe

## The problem
An independent review lost a whole job in four ways, each with one ordinary fault and then a failure that docs/promises.md says is survived.

| first fault | what the job did | then |
| --- | --- | --- |
| two disks of three stalled once, for 2.5 s | gave them nothing for 30 s, committed steps with one copy, and replaced a snapshot with three copies by one with one | a blackout lost the third disk |
| none: one member and four spares | kept copies only on members | a blackout lost the member's disk |
| every read of one object gave an error | repeated that read for ever, read nothing else, and said that the store had every step | every host was preempted |
| one host's share was mounted again from a copy | went on counting that host's puts | every host was preempted |

The simulator saw none of them. Its oracle asked only whether a piece had one copy, and its stores were either up or down.

## Without a store
The rule is in `durability/copies.rs`, as a table of which hosts count. A step or a snapshot needs `--copies` copies, or one on each
such host. Lateness now decides only who is asked first.

**How a spare gets its copies.**

| option | verdict |
| --- | --- |
| Members pass results on to spares, as they do to learners that are nearly ready | That is best effort, sends every byte to every spare, and does nothing for snapshots. |
| Make spares members | It changes `--max-workers`, and so the mathematics. |
| The leader tells a host to fetch a part from those that have it, and to write it | Chosen. One order serves the log, snapshots, and leaving a store. Members are preferred, so a job with enough of them never uses it. |

A snapshot is saved by the members as before, and then copied from their disks (`snapshot_copies.rs`). No record names it until then.
In the simulator (100 ms of compute, 1 ms of latency, 400 steps) two spares took a lone member's `commit` step from 122 to 132 ms, and
its `advance` step from 111 to 109. The runs draw different computations, which is worth about 5 ms.

**A spare that can't reach the members** would hold every commit up for ever, and the promise is that a job survives hosts that are cut
off. Leaving a host out whenever a fetch fails would have been the first bug again, since fetches also fail when an attempt is
aborted. So the host probes its sources, and is left out only while a host that the leader hears has not answered it for a second.
I got this wrong twice, and the new oracle found both. A plain flag stayed set after the only source had died. Then one timer for all
probes blamed a new member that had not been probed yet.

**Witnesses had the same weakness, in two forms.** One whose record took 8 s was left out for 30 s however few remained. That rule is
gone: the host itself now says that its disk hangs after 8 s, whatever is queued on it, and says otherwise as soon as it answers. And
late witnesses were left out whenever `--copies` others remained, which took five hosts to three, and so from two lost disks to one.
They are now left out only if the rest survive as many. The quorum rule is unchanged.

**The price** is that a job with no host to spare waits for a late disk: up to 5 s, or 8 s under a backlog, each time that it stalls.

**At the real size,** 15.8 GB and a loss every 10 s:
- With 64 member hosts nothing is fetched. Each loss calls for a snapshot, which is 0.74 GB a host.
- With one member host and two spares, the member sends each step twice, 10.5 GB, and each snapshot twice, 31.6 GB. At 25 Gbit/s that is
  3.4 s a step and 10 s a snapshot, so a repair would barely end before the next loss. Such a job needs a store. This is arithmetic, not a measurement.
- A copying host begins no further part while 128 MiB of the log, or of a snapshot, are in its memory.

## With a store
**An object that gives errors** is suspect from the first, and `survives` says so. It is read again between the other objects, and is
replaced after ten errors that each followed a successful read of something else (`scrub_reads.rs`). My first rule was three errors in
3 s. A store that failed half of all requests after an outage met that by chance, which costs a snapshot and a pause. The snapshot has
turns of its own, since a log that grows faster than it is read kept the scrub from ever coming back to it. At 4 MB/s one pass over 15.8 GB
takes over an hour, so at the real size most objects are replaced before they are read. The scrub finds damage only in a slow or small job.

**A host whose puts go elsewhere.**

| option | verdict |
| --- | --- |
| Check every host again when the listing lacks an object | Up to 2 s of steps have receipts that the store lacks. |
| The host looks for the newest commit record beside each put | It misses a copy that was made since that record. |
| The leader looks the parts up while it puts the record | The record is the authority, so the next leader would adopt it. |
| The leader looks the parts up before it puts the record | Chosen (`segment_lookup.rs`): the only one under which no receipt is wrong. |

It costs one small request's round trip before each receipt. In the simulator, with a store that takes 30 ms a request, a `commit` step
went from 239 to 272 ms. `advance` doesn't wait for it (163 and 170 ms, within the runs' spread), and the next segment is put meanwhile.

## The simulator
The oracle now counts the disks that synced each new piece, and the witnesses, against the hosts that no fault has touched for 2.5 s.
It also demands that a steady job has all its copies back within 3 s. Disks are late, objects give errors, and shares are mounted again.

| planted bug | seeds that fail, of 2,000 |
| --- | --- |
| `one-copy-of-the-log` | about 300 |
| `lost-copies-not-replaced` | about 60 |
| `spares-left-out` | about 90 |
| `late-disks-left-out` | about 20 |
| `too-few-witnesses` | 6 |

The new faults also found that a lookup which only gave errors held a snapshot up for ever. A reshuffled seed found that a
snapshot waited for ever on a dead member, which is never removed below `--min-workers`. Both are fixed, and scripted.
