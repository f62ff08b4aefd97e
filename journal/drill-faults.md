# Making a drill's faults real

Status: current.

**The problem.** A fault that is gentler than the real thing flatters the runtime, and a drill that uses cores takes
them from the job that it measures. The same faults must also work on many machines that have nothing installed.

## `vanish`: SIGSTOP is not silence
The first plan was to stop the host's processes for good. A trial with one stopped server showed that its kernel still
acknowledged data (0 of 1,000 bytes unacknowledged after 100 ms) and still completed new connections. A vanished machine
does neither, so a runtime that trusts `connect` would pass the drill and hang in the field. Stopped hosts would also
keep their memory to the end.

| option | outcome |
| --- | --- |
| SIGKILL | sends FIN or RST at once: that is `kill` |
| SIGSTOP for good | as above. Kept as the fallback where `pidfd_getfd` is forbidden |
| a firewall rule, then SIGKILL | not built: the main workload would need root, and pay for a filter on every packet |
| duplicate each socket into the drill (`pidfd_getfd`), attach a filter that accepts nothing, kill later | chosen: no privilege, and no cost to anyone else's packets |

The processes are killed and the disk deleted six seconds later, because a stall is measured for five.

## `cut`: a filter on our own cgroups
| option | outcome |
| --- | --- |
| a network namespace a machine, joined by veth | not built: on many machines it needs address translation and `ip` |
| routes or nftables by address | not built: on loopback every connection comes from 127.0.0.1 unless the program binds, and etcd doesn't |
| a proxy in front of each port | not built: it copies every tensor, and acknowledges what it then drops |
| a 17-instruction BPF program on a cgroup, keyed by (cgroup, remote address, direction) | chosen |

The end that accepted a connection can't tell who dialled it when hosts share a machine, but the dialler knows both
ends, so it drops both directions. The program is detached when the drill's descriptors close. What it costs: root, and
TCP in the dialler learns that its packet wasn't sent, where a real cut would let it time out. It retries either way.

## `power_loss` and `disk_full`: an ext4 volume a machine
`EXT4_IOC_SHUTDOWN` without a log flush, then a remount, loses the pages and metadata that weren't synced.
Volumes are mounted with `commit=600` and `noauto_da_alloc`, or ext4 would save a forgotten sync within seconds.

We took that for all that a power cut loses, until a planted missing sync got through. The log is written with `O_DIRECT`,
and such a write had already reached the loop device: in a unit test, an overwrite that was never synced survived. A real
disk would lose it with its cache. A loop device's cache is the dirty pages of its image, so the image now lies in a
second ext4, which is shut down first. Device-mapper or FUSE could do the same, but the one needs a module and the other
a filesystem of our own; neither was tried. The planted bug is now caught in 9 drills of 9, and 4 without it passed.
`demo.toml` at 16 workers scored 0.899 before and after, with median steps of 316 and 317 ms (one run each).

A ballast file was the first idea for a full disk, but the runtime deletes old logs and would write into the space that
it frees. Setting `reserved_clusters` to the whole volume refuses every allocation. That failed with EINVAL in the first
full drill although its test passed: the test's size was round, and for other sizes mkfs drops a small last block group.
Sizes are now rounded, and the test's is odd.

## A store that is slow, goes down and loses objects
The drill may use only what a user can, so the faults must be in the store and not in the runtime's client.

| option | outcome |
| --- | --- |
| a folder, with `?delay_ms=N` | It has one fixed delay, and no outage in which a failed put has taken effect. Nothing counts its requests. |
| a folder under FUSE | not built: it needs a privilege, and a filesystem can't fail a `link` that it has made |
| a proxy in front of `s3s-fs` | not built: every byte is copied twice, and that server's conditional put is not atomic ([store.md](store.md)) |
| a small S3 server in the drill, on hyper | chosen: five kinds of request, and the drill then exercises the S3 client that a spot fleet uses |

Bodies go to files in parts of 4 MiB, so a large model doesn't have to fit in memory, and one lock over the index makes
conditional puts atomic. Requests are not signed, so the client's cost of hashing each body is not in a drill's figures.
On 32 cores that other work had loaded to about 70, the whole drill took 0.06 cores to serve 40 puts and 35 MiB a second, which is over twice
the bytes of the main job. With steps of 1 GiB and 3 GiB of state it took 0.38 cores and 425 MiB. It was not measured with 32 hosts.

A request takes effect at a random moment of its delay, and goes on when its sender dies, so a dead leader's put can land after
its successor's listing. In an outage a request that hangs may take effect when the outage ends, seconds after it was sent.

## The final resume
The leader's status can't say when to strike: a runtime that hands out receipts too early would still report the right
committed step. So the drill follows four workers' histories, looks every 0.25 ms, and at the first new receipt stops its store
from carrying out any request, even one that has arrived. Only then does it kill. With no `store_ms` a step is saved within a few
milliseconds, so an early receipt is caught reliably only with a slow store.

To see that it can fail, the store was made to drop its newest commit record at that moment. The run failed with "committed twice",
naming the step, a worker that had been told of it, and the worker that resumed.

One worker on one host resumes, since the state's digest and the cursor are what is in doubt, and a second fleet would double a short drill.

After `damage` the job gets a fixed time. Ending the wait early would need the drill to know which objects the job still needs,
or to believe its status.

## `throttle` and `cut_control`
A cgroup's CPU limit would need root, and would hardly touch a stand-in, which mostly sleeps. So the host's thread stops and
continues its process group. Being stopped doesn't lengthen a sleep either, so the stand-ins are also told to compute
`factor` times as long. Otherwise they would work at full speed while the score counts them at 1 / `factor`.

`cut_control` names no control machine in the plan. The filter is moved whenever another leader is seen. So the fault holds through a
takeover, and on many machines the draw doesn't depend on when each of them saw the leader.

Two of the first three long drills with it failed, with hosts "left out" for over 100 s under no fault. The drill was to blame. Its schedule
stops at the end, and a cut of 0.8 s that was in force then lasted through the whole wait after it. Other faults excuse their targets from that
wait, but this one leaves them healthy. It is now healed at the end.

## Holding a fault for its moment, on many machines
One machine draws the target when the moment comes. Many machines see that moment at different times, and would draw
from different fleets. So they draw when the fault falls due, and hold the orders instead. For `leader` each aims at the
first leader that it saw around the due time, not the newest: the newest may be the successor of one that a quicker
machine has already killed.

A fault held for `round` once waited 2.8 s, to the end of a run of 50 ms steps. With a small model a step is often one round, and the leader's phase
goes from compute straight to commit. Where steps have two rounds or fewer, that phase now counts as a round too.

## What the drill costs
A thread a machine carries out that machine's orders, so that a remount or sixteen spawns delay no other fault. With
idle programs in place of the runtime, on 32 cores that other work had loaded to about 100:

| workload | processes | all started after | the drill's CPU from then on |
| --- | --- | --- | --- |
| lumenfold | 550 | 0.7 s | 0.004 cores |
| wide | 1,030 | 3.6 s | 0.029 cores |
| huge | 2,182 | 3.9 s | 0.013 cores |

## What the first drills found
The first run of the short drills had two workers replay a wrong result after a blackout, on two agents that each sat at
a full core and 1.2 GB. Workers of one host had drifted more than twelve steps apart while replaying. The leading one's
steps were dropped and fetched again in every pass, and a cancelled fetch's late "done" was taken for that of its
successor, whose buffer was still blank. Each worker now keeps its own window, and a fetch that was called off is ignored.

## A fault that is still held at the end
At first any turn but a fault's first only drew a warning, so a fault that struck once and then waited for the rest of the
run passed. Failing on every such turn is wrong as well: one that falls due just before the end has had no chance, and
whether a run passed would depend on the seed. A later turn is now excused only if it has waited no longer than one gap,
or twice as long as an earlier turn had to. The factor of two is a guess.
