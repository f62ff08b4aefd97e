# Transfers

Status: current.

A transfer resumes, and times out only when it stops moving. The rules are in `crates/protocol/src/transfer/`.

## The problem
An independent review stopped three healthy jobs with ordinary conditions.

| condition | what happened | the assumption |
| --- | --- | --- |
| Four hosts share 8 MB/s to the store. | Each put was sent twice after 0.2 s, the leader gave it to further hosts, all missed their deadlines, and nothing was ever committed. | 2 MB/s for each put, and 20 MB/s for each host |
| The store answers SlowDown for 3 s at every tenth read. | The download dropped its slices and began again, for ever, and `status` said that data was lost. | A failed read means a missing piece. |
| One listing is never answered. | The job stood still for 60 s. | Only puts get lost. |

One request slower than a second was also enough for `status` to advise `--accept-data-loss`.

## Seeing an upload move
A timeout on silence is only as good as the sign of progress. A download has one for free. An upload doesn't: Linux lets
a socket take up to 4 MB at once. With 20 puts on a line of 1 MB/s, all are "sent" in a moment, and are then silent for 80 s.

| option | why not, or why |
| --- | --- |
| Count what the HTTP client takes | It is that false silence. |
| `TCP_USER_TIMEOUT` | The kernel would find a dead connection, but the leader would see no progress, and nothing would bound the wait for the answer. |
| Multipart uploads | S3's parts are at least 5 MB, which is no finer, and a dead writer leaves parts that cost money. |
| A small send buffer | It caps the speed on a long, fast line. |
| **`TCP_NOTSENT_LOWAT`** | It limits only what has not been sent. reqwest can't set it, so puts of over 320 KiB go through hyper directly. |

Only the last was built; the others were rejected by reading. Some hundreds of KB are still hidden in buffers. So after a
stall that followed progress, the next request of that kind gets twice as long, up to a week.

A directory store syncs a chunk at a time, and a host's disk counts each direct write. Both use smaller chunks when one
takes over half a second. On a quick disk a part or a slice still takes one sync.

## The rules
| question | answer |
| --- | --- |
| When has a request stalled? | After 10 s without a byte. A listing or a deletion gets 60 s, since it is hedged meanwhile, and a small read from a host 3 s. |
| What is hedged? | Requests of up to 5 MiB and listings, while they wait for the store and never in the middle of their data. A listing is sent again within 3 s. |
| What does SlowDown do? | The request pauses for 50 ms, doubling to 2 s. The host halves its requests in flight, and adds one for each success. After 10 s the leader is told. |
| When does the leader double a put? | Never while a writer of the segment moves. Then after 1.5 s for a small part or once another has finished, longer on a line that has been slow, and otherwise after 10 s. |
| When is a disk hung? | After 5 s without a byte, or when a commit record has taken 8 s. |
| When does a leader hand over? | When its requests fail, or the store is silent for unusually long. Slow answers teach it what is usual. |
| When is data called lost? | When every source that is still there has answered that it lacks a piece, and no download is moving. |
| When does `status` name `--accept-data-loss`? | When the store answers that its folder, its bucket or the job's records don't exist. After errors alone it names only `instep store`, which gives nothing up and explains the flag. |

## A wrong guess
The first version hedged a small put after a silence that was long for its kind, and four times as long as it had been
moving. That passed the case above, whose parts have 10 MB. With 3 MB parts from four hosts on 1 MB/s it did not: a socket
takes its first half megabyte at once and the rest in bursts, the first gap looked like silence, and each copy made the gaps
longer. Each part was on the line at least three times, and one run had no step after 70 s, where 12 s of data make one.
The simulator could not see this, since its lines move smoothly. Now nothing is hedged while its body is being sent.
The same case then took 12 s a step, with every part sent once.

## Measured
On one machine that other work kept busy.

| | before | after |
| --- | --- | --- |
| 4 hosts on 8 MB/s until step 3, and then one host on 5 MB/s until step 1 (28 s of data) | never | 33 s |
| 200 MB restored with 3 s of SlowDown at every tenth read, with the job's setup | never | 10 s |
| commit lag with a store like S3, 8 hosts, p50 / p99, two runs side by side | 314 / 662, 314 / 672 ms | 328 / 699, 340 / 775 ms |
| the same, two more runs of the new code alone | | 314 / 659, 314 / 655 ms |
| the same side by side, with the final rule for hedging | 308 / 670 ms | 314 / 655 ms |

"Before" is 41f3ca2. "After" also has the leader's look-up of each part, which was added at the same time.

## At the real size
15.8 GB are 942 slices. Before, one failed read in 900 meant that a download never ended. Now a failure costs the one slice,
and the other seven in flight are seen through. With a host lost every 10 s, a download from hosts loses at most the slices
that were on their way from that host.

A step of 5.26 GB over 32 hosts is 164 MB each, in parts of up to 64 MiB, so none is hedged. A host that is lost is replaced
as soon as it is not heard. One that only can't reach the store costs the time in which the others finish, and up to 10 s.
The old rule waited 9.7 s there, and doubled every put on a line slower than 20 MB/s a host.

## A record that takes longer than the takeover wait
A leader whose last record was `--takeover-wait` ago may have been fenced, and the store may have lost that fence. So it began a new
term. With requests of 4 s and a wait of 3 s, every term ended at its first record, and a script committed no five steps in 240 s.

What the new term did for safety was to list the store and to ask the hosts. The leader now makes the same listing without leaving
office, and reads its own record back, before the record goes into the ledger. Its hosts are connected all along, and one that knows of
a later term deposes it at once. A leader whose process or ledger stood still begins a new term as before, since its hosts may have left.
On such a store each commit takes three requests in place of one. A stray run can still take it over, since it does stand still for
that long, so raise `--takeover-wait` there.

## Late copies on disks
A copy was late after 1.5 s and a second for each 20 MB. On a thinner line every spare was late, and each further host that was asked
shared that line. Going by moving bytes alone would let one crawling disk set the job's pace while others are idle. So a copy is late if
its host's bytes have stopped, or if it takes four times as long as any like it has (`late_copies.rs`). The factor is a guess.
