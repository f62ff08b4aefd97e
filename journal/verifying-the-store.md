# Verifying the store before the last hosts exit

Status: current.

## The problem
Exit code 0 tells a scheduler that the machines may go, and their disks are the only way to repair the store. An independent review lost or damaged the last snapshot in six ways, and each time every host exited with 0
([lost](bugs/last-snapshot-lost-by-the-store.md), [damaged](bugs/last-snapshot-damaged-by-the-store.md)). The common cause was that not knowing counted as a pass.

## Options
| option | finds | cost at the end of a job | |
| --- | --- | --- | --- |
| The scrub's last listing, as in `759261fb` | losses up to 2 s before the exit | none | Failed the review. |
| Read the snapshot before the workers of a later run are let go, as in `759261fb` | damage, in a later run only | 20 slices a second: over 19 s for 6 GiB in the simulator, with an instant store | Removed. A program may run for hours after it. |
| One listing after the programs have exited | losses | one request | Used for hosts that leave a job which has not ended. They have notices, and no time for more. |
| That, the newest commit record, and every needed byte | losses, damage, unreadable objects and lost records | the state, read once through the coordinator | Chosen for a job that has ended. |
| The same, with each host reading a share | the same | the state, divided by the hosts | Not built. It needs another order and answer, and reassignment when a host is lost. |

The scrub reads 4 MB/s, so without the full read almost no byte of a large job's result has ever been read back when its machines go.

## The rule
`store/verification.rs` keeps, for each needed object, when its last sound read began. A host is free once every such time is after its own goodbye. Objects are read oldest first, so hosts that
leave at different times share the reads. `ending/store_verdict.rs` has the table of when a host is held, and when it exits with 1.

- A host that is never dismissed, because the coordinator is gone, also exits with 1.
- A host with a notice claims no success, so for a store that is only unchecked it warns and exits with 0. For known damage it exits with 1.
- An object that still gives errors after it was put back is not tried again. A sweep showed the first version writing it six times a second. The workers of the next run save a snapshot under new names.
- Hosts give up after 20 s in which no object was found sound. A read shows no progress until it ends, so its first try gets another second for each megabyte. A read that stalls fails by itself before that.
  Giving up early costs a second run, and no data.

## Cost
With three hosts and a state of 24 MiB in a local S3 server, the hosts exited 0.8 s after their programs were told to end, and 1.1 s after when a slice had just been deleted (one run each, on a loaded machine).
The first version read eight objects at a time, and a sweep objected: 960 slices at 150 ms a request took over 20 s. It now reads 32, or 512 MiB, so the coordinator's line is the limit.
15.8 GB take 13 s at 10 Gbit/s, and 126 s at 1 Gbit/s (computed). A host stays for 600 s at most, so such a job needs 26 MB/s between its coordinator and its store.
If that wait matters, let the hosts read.
