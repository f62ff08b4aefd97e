# A ledger that may be old or empty

## The problem
A receipt binds the job, and a ledger that has lost its tail can't know it. After a blackout there may be no process
left that remembers the last commit. The hosts' disks must then prove it, and the commit reaches them only after the
receipt could have been given.

## Options
| option | why not, or why |
| --- | --- |
| Sync the commit on hosts before giving receipts | a second sync on the critical path of every step |
| Put the ledger's head in each shard, and count shards | nobody knows how many rounds a step has until it is over, so a whole step can't be told from a part |
| A seal on `copies` hosts | the leader must hear from all but `copies - 1` hosts of a membership that an old ledger doesn't know |
| **A seal on every host, before its vote** | any one disk of the last membership proves where the job stood |

The seal is the commit without its digest. Hosts make it themselves when the leader says that there will be no more
rounds, and sync it while the last round is on the wire, so it is normally off the critical path. It names the attempt
that was committed before it, so the newest seal proves every earlier step. Its own step is committed if all its shards
are found, and dropped if a keeper that is present lacks one.

## Where we left the starting design
It also asks that every member still to be found had voted for that step. We don't ask. A host that lacks the seal may
have come back with an old disk, and believing it would drop a step that was reported. Committing is safe without the
votes: nothing is sealed until every member has called `commit` with the same tensors and state hash, and no shard
exists unless every member contributed. A live host that had not finished the exchange fetches the step and then gives
its receipts.

## A bad ledger that first meets a host that dropped out
At first a leader with no store waited for every member's disk or for 2 s of quiet, and we took that for the best that
any rule could do. A test with real processes showed its price. One host of three is killed, the others commit 30 more
steps, everything is killed, and the ledger comes back old or empty together with the first host. The job went on after
2 s and computed steps 36 to 65 a second time, each of which had had a receipt.

| option | why not, or why |
| --- | --- |
| A longer quiet | only moves the moment |
| Wait for most of the hosts that kept the newest step's log | our first choice, since it survives the ledger and one disk. But two of three can drop out together |
| Let an agent that stayed up vouch for the newest step | part of that first choice. But it may have been cut off or paused while the job went on |
| **Wait for every last member** | a lost ledger and one lost disk stop the job until an operator says so. That costs time, and the others cost steps that had receipts |

Keepers are only some of the members, so the first seal of each epoch and every manifest now list the members' disks. The
rule applies once anyone has seen an attempt that the ledger never opened (at first it took two lost steps), and not with
a store. The wait is not `DataLost`, since nothing is known to be lost. `--accept-data-loss` ends it.

## What can't be decided
With no store, the job can still go on from too early a step if nothing that answers shows a trace of the later ones: an
old ledger that ends where the answering hosts' knowledge does, or a whole membership that was replaced at one stroke.
The first looks exactly like a whole ledger whose other members died, and waiting there would stop every job that loses
one disk in a blackout. When a later host shows a newer seal the leader stops and surveys again. A store closes the gap.

The opposite error can't be avoided either. The simulator lost the ledger and two of four disks at `--copies 3`, and the
job waited with `DataLost` although every piece had a copy. The design says that disks survive the loss of `copies - 1`,
and the data did. But take a second history, in which the two hosts that are left were cut off, and the other two
committed a hundred more steps before they lost their disks. With fewer hosts than copies that is allowed. The disks
that are left are the same in both histories, and in the second, going on breaks promise 2 in silence.

| what might tell them apart | why it doesn't |
| --- | --- |
| The replaced hosts are back, with empty disks | that proves that their evidence is gone, not that there was none |
| `--min-workers` is more than the missing hosts had | a resize, or hosts that joined, would be in the lost entries |
| Commit only with most of the last membership | gives up the job whenever half of a fleet is preempted at once |

So the job waits, and `--accept-data-loss` costs no step if none was lost, which the simulator checks.

## Found with real processes
The tests kill everything at random moments, and check each worker's record against a replay of the committed results.
Each worker adds a number of its own to its gradient, so a step that is computed twice can't pass for the same step.

| what happened | why | now |
| --- | --- | --- |
| After a restart with another `--store`, `instep status` said that the store had every step. With the disks then deleted, the job could not be rebuilt. | a manifest says `stored`, but not where | a cold leader clears the mark if the store lacks that manifest, and the usual repair follows |
| A worker that was still importing when the job finished never got the last state. | its host had fetched an earlier snapshot, dropped it as stale, and held no lease, so the keepers exited | a finished job's snapshot is always fetched for such workers |

A wrong guess: the servers abort on any panic, so we expected a corrupt redb file to put a coordinator in a crash loop.
Of 300 ledgers that were cut short or had 1 to 30 bits flipped, 210 were moved aside, 90 opened, and none crashed it.
