# A host's disk: what a synced write costs

Status: current.

## The problem
Without a store, no step commits until hosts have synced its shards and then its commit record, so each step waits for the slowest of 32 to 512
small synced writes. In a drill they all share one ext4. The budget is about 2 ms.

## How it was measured
`crates/storage/examples/sync_cost.rs` starts N writers together, 150 times, and reports the slowest of each round.
The ways take turns round by round, so they meet the same noise, and there was plenty: the machine (a 32-core VM) was
compiling other things. Compare within a row, never between rows or tables. Two file systems: the VM's own ext4, which
has **no journal**, and an ext4 **with a journal** on a loop device. All figures are medians in ms.

| writers x bytes | journal | append | fallocate, then write | overwrite | overwrite, O_DIRECT |
| --- | --- | --- | --- | --- | --- |
| 1 x 4 KiB | no | 0.38 | 0.29 | 0.27 | 0.26 |
| 32 x 4 KiB | no | 1.38 | 1.11 | 1.16 | 1.05 |
| 32 x 128 KiB | no | 2.59 | 2.34 | 2.78 | 2.45 |
| 256 x 4 KiB | no | 6.12 | | 5.66 | 5.00 |
| 12 x 1 MiB | no | 7.81 | | 7.47 | 4.35 |
| 1 x 4 MiB | no | 12.06 | | 4.91 | 2.45 |
| 1 x 4 KiB | yes | 1.44 | 1.31 | 0.54 | 0.56 |
| 32 x 4 KiB | yes | 3.54 | 3.74 | 1.64 | 1.50 |
| 32 x 128 KiB | yes | 7.96 | 6.91 | 5.33 | 4.10 |
| 256 x 4 KiB | yes | 15.22 | | 11.86 | 10.10 |

Appending with O_DIRECT was no better than appending (1.57 and 2.91 ms in the second and third rows).

## The choice: overwrite, with O_DIRECT
- A segment that is let go is **renamed and written again**. Records are salted with a random number in the file's name,
  so the rename empties it, and the directory's sync happens in `trim`, not in a write.
- Until there are segments to reuse, a small write that grows its file adds 512 KiB of zeros for the next ones.
  Filling whole segments in advance was set aside, unmeasured: it writes everything twice, and needs a thread.
- Bytes are copied to an aligned buffer. Where O_DIRECT is refused, writes go through the cache. The price is that the
  first read of a piece goes to the device.
- The log and snapshots have separate segments, locks and buffers. They still share the device; how much a big slice
  delays the log has not been measured.

The finished `Disk`, with checksums, the copy, and a trim every 30 rounds (so its first 30 rounds or more grow files),
in a later run:

| writers x bytes | journal | append | bare overwrite, O_DIRECT | `Disk` |
| --- | --- | --- | --- | --- |
| 32 x 4 KiB | no | 1.90 | 1.30 | 1.35 |
| 32 x 128 KiB | no | 3.93 | 3.04 | 3.40 |
| 256 x 4 KiB | no | 5.56 | 6.26 | 5.57 |
| 1 x 4 MiB | no | 14.70 | 2.76 | 3.58 |
| 32 x 4 KiB | yes | 4.43 | 1.96 | 2.52 |
| 32 x 128 KiB | yes | 6.75 | 4.88 | 6.73 |
| 256 x 4 KiB | yes | 15.42 | 9.19 | 13.52 |
| 1 x 4 MiB | yes | 13.29 | 6.25 | 9.17 |

So the budget holds for small writes from 32 hosts without a journal, and is missed with shards, or with 256 hosts on one
device. There no way of writing helps much; only fewer writers for each step would.

## Wrong guesses
- The first run suggested that none of this matters for small writes. That file system had no journal. With one,
  appending costs twice as much, and `fallocate` buys nothing: the first write to each block still changes metadata.
- The first version was buffered, on the guess that the copy for O_DIRECT would cost what it saves. It gave 3.51 ms for
  4 MiB, with a p90 of 8.91; the direct one gave 3.58, with a p90 of 4.43. The bare loops promised more than that.
- The segment last written was never let go, lest a write be under way. On a really full tmpfs, that pinned the very
  segment whose write had failed, and trimming didn't make room. A failed segment is now released.

## The commit record
A host keeps only its newest commit record. It must be saved on a full disk, since a witness that can't save holds the job
up, and an older one must never pass for it.

| option | verdict |
| --- | --- |
| a piece in the log's segments | it waits behind shards, and needs new blocks |
| a new file, renamed over the old | two syncs, and new blocks |
| two slot files, overwritten in turn | chosen: one sync, and no new block |

With one copy in a slot, a flipped bit looks like a torn write, and the host would silently go back one record. So a slot
holds the record twice, and any sound copy counts. The copy with the highest write count wins, since a record's id can go
back. A slot that can't be read at the start may hold a higher count, so nothing is saved until it has been read. Slots
start at 64 KiB and are kept at least twice as large as their contents; a record that outgrows that on a full disk fails.

The promise to refuse older leaders has a pair of slots of its own, so that giving one never rewrites a record.

## Bad disks
- A segment has no header or index to lose. `open` reads and verifies everything, and steps over damage a sector at a
  time, so `keys` promises only what can be read. It syncs what it finds, since a killed process leaves unsynced pages.
- Batches fill whole pages, so a torn write can't harm a confirmed one. A batch that was never confirmed may be found
  in part after a crash.
- After a failed write or sync the segment is cut back and never written again. A second sync could succeed without
  saving anything.
- `probe` allocates new blocks. An overwrite would succeed on a full disk, and call the host healthy.
- The locks are on the directory and on an empty file, and the id is an empty file's name, so a host starts on a disk with no free block.
- A call to a hung disk can't be cancelled. So changes run on four threads of their own, and reads on at most 32 of the
  blocking pool's. A lane that is 10 s behind fails new writes at once: with a store no step waits for them, and each would
  hold a step's memory. A pipe in the place of a file is an error, where a plain `open` waited for ever.
