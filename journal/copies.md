# Nothing is released until its replacement is as safe

Status: current.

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

### A snapshot and a host that is out of reach
Seed 93262969 committed a snapshot with one copy, on a member's host that nothing could reach, and the sound spare deleted the older one.
There were two mistakes.

**The wrong host was blamed.** The leader still heard the member, so it took the spare's failed probes for the spare's fault. A host now says
in its heartbeats when it has not heard the leader for 0.7 s, and nobody counts as cut off for missing such a host. This covers steps too.

**A snapshot was treated like a step.** A step with fewer copies puts only itself at risk. A snapshot also deletes all that came before it.

| option | verdict |
| --- | --- |
| Remove the exception: wait for every connected host | The simplest rule, but one firewall between a member and a spare would stop all commits for ever. |
| Remove it for snapshots alone | The log grows until the disk is full. A spare that was never reachable, and has nothing to lose, would cause that too. |
| A snapshot needs as many copies as the weakest piece that it replaces | That would not have helped here, where a repair was due and some pieces had one copy. And once one step is committed without the spare, it protects nothing. |
| The spare keeps its older pieces, whatever is committed | No record would name them, so nothing could use them. |
| A snapshot waits for any host that has older data. After 30 s it needs only as many copies as the weakest piece that it replaces | Chosen (`awaited_holder` in `copies.rs`). |

So a cut of less than 30 s, or a silence of less than 3 s, deletes nothing that is not replaced. After a longer cut the job has been committing steps
without the spare, and survives no more lost disks with the older snapshot than with the new one. If no such step was committed, the wait has no end
of its own, and `status` names the host. I thought that this stopped no step, but [after a restart of all hosts it did](review-saved-data.md#a-second-review), so that
wait now ends after 30 s too. At the end of a job the workers leave with a warning after their `timeout`, and the log has every step.
My first version forgot that all hosts then say goodbye, and let the last snapshot through with one copy just as they left. Its script showed that.

At the real size, a member that logs 5.26 GB every 3.4 s adds 46 GB to its log in those 30 s. A job with `--copies` reachable hosts never waits.

**The quarter of a second stays for steps.** A silent member is removed about as soon. Waiting longer for its disk would make every loss in a
small job stall for that long, and the step's other copies and the older data are untouched.

### A source that has died
A host works on 128 MiB of its orders at a time, and each names the sources that the leader knew when it gave it. In seed 76841290 the source
died, and the orders for 3 GB failed in turn, after 3 s each. The leader could give all of them anew, but a host's old orders would still be
in its queue wherever the new ones went to another host. So the host itself hands back every queued order that has no other source.

### A host that restarts
A restarted host's copies don't count, since its disk may have come back old. So after a restart of a single machine the repair was a new
snapshot, of the same step each time if no step came between, and none of those released another.

| option | verdict |
| --- | --- |
| Count a copy by its disk | A disk that was restored from a backup would count for pieces that it lacks. |
| Delete snapshots of the same step by their ids | Disks free whole files, and a host doesn't know which snapshot a learner is reading. |
| Ask the host for a list of its pieces | It reads the whole disk, and needs timeouts of its own. |
| Order the host to copy the part, before any other host | Chosen. It finds the slices on its own disk, checks their hashes, and writes nothing. If they are gone, it fetches them like any host. |

The first restart after a step still takes a snapshot, which replaces the log. Steps [no longer wait for it](bugs/commits-wait-after-a-restart.md) if the disks are sound. Each further one reads 15.8 GB, where it wrote as much.
On real processes, with a state of 40 MB, the disk stayed at 78 MB through five restarts.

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

### A slice that loses its holders
Only the three hosts that copied a slice can put it, and a lost one is not replaced. I left that as it is. No record names a snapshot until the leader
has found every slice in the store, and nothing is deleted before that. So a snapshot that is lost releases nothing, and the members take another.
It delays only a repair or the trimming of the log. At the real size each of 64 hosts puts 250 MB, which takes seconds. With a loss every 10 s,
three neighbours are almost never lost within that time.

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

**Sweeps aimed at copies** gave every run only faults of hosts, disks and links. The one that was run before the fixes above found nothing in
40,000 seeds, so the scripts are the evidence for those fixes, and the sweeps show only that they broke nothing else.

| runs, with the fixes | seeds | failures |
| --- | --- | --- |
| the usual clusters, two sets of such faults | 100,000 | none |
| no store, spares in most runs and more large states; four such sets | 150,000 | 1 |
| the same clusters, with the everyday faults and with all faults | 50,000 and 40,000 | 2 and 1 |

The changed clusters were a temporary edit of `Scenario::draw`. None of the four failures is about copies.
