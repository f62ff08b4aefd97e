# One map of the pieces, and one list of the wanted ones

Status: current.

## The problem
"Is a piece missing?" was written out a dozen times in the coordinator, each time with its own idea of which copies count. The differences were intended, and could be seen only by comparing closures in nine files.
What must not be deleted was collected separately for the store and for the disks, so a new reason to keep a snapshot had to be added in several places.

## Options
| option | |
| --- | --- |
| One rule for which copies count | No. A commit must not rest on a restarted host that has not found its copies, while a fetch may well try that host. One rule would be unsafe for the first, or make the second wait. |
| A table of every piece, kept up to date by events | No. It would be a second truth beside the commit record and the fleet, and most of its inputs are timeouts, which are not events. |
| A map that is derived on demand, with the rule as its argument | Chosen. `durability/piece_map.rs` has the eight rules as one table, with a test of each row. |

`durability/retention/wanted.rs` does the same for deletion. Each reason has a row that says how long the store and the disks keep what it names.
Whether an object that nobody wants is this leader's to delete stays in `objects.rs` and `abandoned.rs`. Hosts still trim their disks by the record's `keep_from`, and spare only what they are told to, at an export's request.

## How it was checked
One commit had both forms, and asserted every 50 ms of a leader's time that they agree: each rule for every needed part, the store's list, and each host's abandoned snapshots.
They did in 1,000 seeds of all faults, 1,000 of everyday faults, and 65 scripts about retention, repairs and handovers. The next commit removed the old forms. Before and after it, 2,100 seeds gave the same count of every event that a sweep tallies.

By reading, they differ in two cases that those runs did not reach. Both are safer now.
- A disk to which two earlier processes had written one part counted as two copies of it. It is one.
- A snapshot that an export reads from the disks could be discarded as abandoned after a takeover, since the new leader had not seen it replaced. It is kept.

Making a map costs a look at every host, where most of the old predicates looked up only a part's writers. The one that is asked at every step already looked at every host. The time was not measured.

## The files that had kept their own forms
At b5858eb8, herds, the end of a job, kept steps, the move of a store and most of `replication` still joined a part's writers with the fleet themselves. Most asked about one part, for which a map of every host was too dear.
So each rule can now also be asked without a map, and the test of the table checks both ways. Four of their questions were new, which makes twelve rows.
"Is it on this disk?" was written out in eight places, and "on two disks?" in three. They need no fleet, and are two functions in `piece.rs`.

`tests/test_layers.py` fails if any other part asks the fleet who has a writer's disk. Its first run found three places that a search for "replicas" had missed.
[structure.md](structure.md#the-last-walls) says how the change was compared.

Two views stay apart, since they answer from other evidence: `store_health.rs` from the store's listing, and `recovery/search.rs` from reading every piece.
