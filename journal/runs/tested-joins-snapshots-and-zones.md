# An independent review of joins from memory, commits by snapshot and zones

The script is `tests/campaigns/saving_and_joining.py`. Four real hosts of one or two workers, each in one of three zones or in none, train on an S3 server behind a proxy. A step has 2 MB.
The store takes 3 MB/s for the first nine faults, and has no limit for the next nine, so `--save auto` must switch in both directions. The machine had three to four times as much work as cores.

The faults are drawn from: a killed host, zone or worker; a notice; a pause of 1 to 8 s; a restart of the coordinator, also with the other `--save`; 4 s of errors from the store; and all members killed during a join.

The state after a step follows from its receipt's cursor. The script checks every element in every step, that no sample is in two receipts, that no state contradicts an earlier receipt, and that all workers end with the last receipt's state.

| job | seeds | steps | result |
| --- | --- | --- | --- |
| `--save auto` | 0, 1 | 535, 341 | held |
| `snapshots` and `log` in turn | 0, 1 | 547, 265 | held. With `--save log` on the slow store, five further steps took up to 89 s to commit. |
| a state of 36 MiB | 2 | 601 | held, with one gap of 56 s between receipts |
| kept steps, `--min-workers 3`, and a `commit` every 70 steps | 2 | 236 | held |
| `--memory 60MB` | 2 | 342 | held |
| spares, and a loop that borrows the state | 2 | 431 | held |

That is 144 faults, with no lost receipt, wrong sum or hang. In the last four jobs, 13 workers loaded a step of which the store served nothing, so they joined from memory. Most joiners used the store.
Two earlier tries failed for mistakes in the script: its `apply` changed a list that it had not declared, which instep refused, and it waited for spares to become members.

## Found
The gap of 56 s followed a takeover, so single faults were tried while commits were by snapshot. A snapshot's bytes take 12.6 s.

| fault | seconds until the next three commits |
| --- | --- |
| none | 11, 26, 40 |
| 4 s of errors from the store | 11, 25, 40 |
| a killed host | 12, 25, 39 |
| a restart of the coordinator, twice | 39, 54, 68 both times |

See [the bug](../bugs/takeover-delays-commits-by-snapshot.md).

## Not tried
Zones of more than five hosts, cut or thin links between zones, etcd and standbys, and a fleet without a store.
