# Fuzzing, hostile tests and the soak

Status: current.

## Getting past the checksums
Every frame and every piece has a checksum, and every message is postcard under safe Rust. So noise was never going to
find much, and it didn't: no decoder failed, under fixed seeds or under libFuzzer. What can break is the code that
believes a decoded message. Three ways to reach it:

- **Random messages into a fresh machine.** Nearly every message names an attempt by a 64-bit hash, and is dropped unread
  without it. Not tried.
- **A recorded tape of one machine's inputs, edited.** After the first edit the rest of the tape answers questions that
  were never asked, so the panics would be the harness's. Not tried.
- **A closed loop, with edits on the way.** Chosen. The simulator is one, but its shells index by what messages say, and
  its oracle rightly stops at the first lie. So `crates/mangle` has a small job of its own: five steps, a mismatch, a
  rolled-back ledger, a blackout with `instep recover`, and a change of store. It runs with a store and without. An input is a list of six-byte edits, each naming a message, a place and a change. Two kinds of edit turn
  a small varint into a huge one without shifting what follows.

That job spends most of its messages on heartbeats, so an edit first picks a kind of message, by its first byte and its
size, and then one of that kind. The targets for slots and stored records also have a mode that repairs the checksum after
the edits, so that the code behind it is reached.

cargo-fuzz works on stable Rust with `--sanitizer none`. The closed-loop targets ran 60 to 450 inputs a second under it,
depending on the machine's load. The plain seeded test found most of the bugs, and libFuzzer two more. Failing inputs are
not kept as tests, since an edit means something else once a message changes.

## What fuzzing found
None of it can come from a stranger or from damage, which checksums stop.

| found | fix |
| --- | --- |
| a worker's `state_bytes` sized the leader's list of slices, with no bound | at most 4,096 slices |
| a record whose log didn't follow its snapshot had the agent load it until memory ran out | a load must move a worker forwards |
| a shard that finished in a withdrawn round | ignored |
| a segment whose round claimed billions of shards made a host list them all, in 4 GiB and more | a step decodes only with sound rounds, at most 2^20 shards and 1 TiB |
| a slot with the highest write count would overflow at the next write (found by reading; now a fixed input) | the write fails |
| overflows from huge steps, indices, batches and sizes; a release build would have wrapped | saturate |

The bound on shards is for each step. A message with many steps of the largest size, or a manifest with many slices and
many replica hosts for each, still describes far more than its own length.

My first fix for the endless load was one load for each pass. The worker's answer starts the next pass, so it ran out of
memory all the same.

## What reading and real processes found
Each has a test that failed on the build before, but for the last.

- **Workers could write to the host's results.** They mapped the file read-only, but were handed a descriptor that could
  write. `F_SEAL_FUTURE_WRITE` would also stop the agent from punching holes, so the agent opens the file again through
  `/proc`, read-only, and hands that out.
- **Zeros or noise in an arena's header went unnoticed.** The queue seemed to be of another attempt and so empty, and the
  scribbler was never removed. A worker that waits on the open attempt must now have that attempt in its header.
- **One stranger hid the next.** All reasons shared one line every 5 s, so a port scan could hide a wrong token. And a bad
  frame after a good proof was not logged at all.
- **A worker with a full stderr outlived its agent**: `eprintln!` panicked just before the SIGKILL.
- **Notice was not obeyed while nothing could be saved.** The drill saw it with full disks, and a missing store does the
  same. The worker can't just return from `commit`, since a cold leader might yet commit the step, and raising would make
  a graceful exit an error. So the leader is told who has notice, and removes them once a finished step has stayed unsaved
  for 3 s or three steps' time. With no leader they still wait, up to their timeout.
- **A slice was hashed before it was written**, so a scribble in between counted as a good copy. It is now hashed after.
  This was found by reading, and has no test: the window is too short to aim at.

The drill's report of a new log segment for each failed write is no leak. A segment that took nothing is deleted at once.

## The soak
Twenty minutes in, every agent's shared memory was rising by about 0.25 MiB every 90 s, between the jumps to new
high-water marks. That build kept the pages that a snapshot's slices share, which ef8fc7c had just fixed for another
reason. In a second soak with that fix, the same figure stood still between jumps over its first seven minutes.

Agents' private memory climbs from 5 to about 35 MiB in ten minutes, and then crept up by 1 to 7 MiB over the next
nineteen. That looks like the allocator's high-water mark, but I have not shown that it is.
