# The store: a put on every step's path

## The problem
With `--store`, each step waits for the slowest of its puts, and an outage must delay commits and never fake one.

## A directory
Measured as in [disk.md](disk.md): the median, in ms, of the slowest writer in each round.

| writers x bytes | journal | one bare synced append | object_store, `with_fsync` | ours |
| --- | --- | --- | --- | --- |
| 1 x 4 KiB | no | 0.38 | 0.79 | 0.95 |
| 32 x 4 KiB | no | 1.38 | 3.19 | 3.18 |
| 32 x 128 KiB | no | 2.59 | 4.88 | 5.11 |
| 32 x 4 KiB | yes | 3.54 | 6.65 | 7.29 |
| 32 x 128 KiB | yes | 7.96 | 10.69 | 11.39 |

The guess was that a backend of our own would be quicker. It isn't (and its figure includes the checksum): both pay for
two syncs in a row, the file's and then the directory's. Writing under the final name could overlap them, but a writer
killed halfway would leave a torn piece in the listing, and recovery decides from the listing whether a step is fully
logged. That was not tried.

Ours stays for another reason. object_store's local backend makes missing directories on a put, and reports a missing
one as "not found". An unmounted share would then confirm puts to the local disk, and look like a store that has lost
the job. Here a missing directory is an outage, for as long as the process runs. `trim` also removes the drafts of
writers that died. All pieces are in one folder, since a folder for each step would be one more sync.

## S3
Through object_store, with ring. For the same reason, only `NoSuchKey` means that a piece is absent, not any 404.
Tested against s3s-fs, which checks signatures but never syncs; not against Amazon's.

## Slow puts
A put that is later than usual for its size (mean plus four deviations, at least 25 ms) is sent once more, and the first
to finish counts. One copy at most, because a store that is slow from load gets slower with more. The rule is tested
with a connection that goes silent; what it gains on a real store's tail has not been measured.

Puts are early already: a shard's put starts when the shard is summed, beside its disk write, and the seal's beside the
last round's. So a step pays one latency and not one for each round, as the figures in [trade-offs.md](trade-offs.md) show.

## A store that trails
Not waiting is one line. The rest is knowing what the store has, and what may be concluded from it.

**What it has.** The leader could list the store, but that is a request for each look, on the very thing that is slow.
Hosts could acknowledge each piece, but those messages are lost with a link. Instead a heartbeat names the step up to
which its host owes nothing, and the leader counts a step once all the hosts of its attempt have said so. A host's word
is only good for steps of this term, since an earlier leader may have had no store or another. So a new leader takes
the unconfirmed log for a hole, at the price of one snapshot.

**Holes.** Another keeper could put what a lost host did not, from its disk. But a lost host usually calls for a snapshot
anyway, to restore the copies, and snapshots still wait for the store. So they are the only repair.

**The bound** is the leader's: 128 steps or 256 MiB. A bound on each host's queue would limit memory too, but not the
loss, because the steps behind a hole are in nobody's queue.

**A cold leader** took any store that knew the job as proof of where the job ends. With a trailing store and no ledger
it would have gone back without a word. The command line can't be trusted to say so, since the flag may have been dropped
at the restart. So the manifest says that commits trail, and none does until such a manifest is in the store. The price
is that after losing the ledger and every host the operator is asked even if nothing was lost.

**The first step waits.** When an independent review put this option in the simulator, 7 of 60,000 seeds waited for an
operator although no step had been committed and no ledger had gone back. The first snapshot's manifest is in the store
before its entry is in the ledger. If the leader died in between and the founder's disk was lost, the next leader saw
just what a lost ledger and 128 trailing steps would leave. Now step 1 waits for the store, so a store with no seal
proves that the job never began.

`tests/test_trailing_store.py` runs the option with real processes.

## A store that was emptied
It takes puts as before, so `survives` went on counting on it until the next snapshot, up to a minute later. The leader
now gets the newest manifest every 2 s, and orders a snapshot if the store answers that it has none. That catches a wiped
prefix. A single lost object would take a listing of the whole log each time, and is still not noticed.
