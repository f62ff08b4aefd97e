# The ledger: one round trip, and a member that goes silent

Status: current.

## The problem
Every commit waits for one append. A deposed leader must be refused, also where the slot has been compacted away. And a
control machine that vanishes takes an etcd member with it, perhaps etcd's leader, without closing any socket.

## Compare-and-append
"The slot's key doesn't exist" is the obvious test, and is wrong after compaction. Instead each append also writes one
key, `end`, and the transaction compares that key's **version**, which etcd counts for us, with the position. The
failing branch reads the slot, so a retry learns in the same round trip that its first try had landed. That makes every
call safe to send twice, which the next section relies on.

A position is not enough for a ledger that went back and grew again: the simulator saw late appends land on another
history. So the value of `end` is the hash of the last entry, and the same transaction compares that too. Comparing the
entry itself would send a whole checkpoint twice. A coordinator that is refused twice at one position reads the ledger anew.

A compaction has the same weakness, and at first only a position beyond the end was ignored. In seed 128784 the ledger
went back to just before a checkpoint, and then that checkpoint's compaction arrived and dropped every entry that was left.
The next leader rebuilt the job from a disk, and used an epoch's number again that the ledger had never been meant to
forget. Now a compaction names the hash of the checkpoint that it keeps. `end` can't be compared for this, since the next
append races with it, so etcd is asked for the slot and the deletion compares its value, which no commit waits for.

`compact` compacts etcd's history too, as does every 4,096th pulse, since an idle job still pulses. History belongs to the
whole etcd, so `--etcd-keep-history` is there for one that has other users.

## Entries of any size
etcd refuses a request of more than 1.5 MiB, and a leader retried such a checkpoint for ever. Checkpoints are now far
smaller, but they still grow with the fleet and the log, so the ledger takes any size.

| option | verdict |
| --- | --- |
| raise `--max-request-bytes` | it moves the limit, on an etcd that may not be ours |
| spread an entry over several slots | a deposed leader could leave half of one, and positions would mean two things |
| write chunks first, then append a reference to them | chosen |

An entry of more than 64 KiB is cut into chunks of 512 KiB, whose keys name its position and its hash. Rivals for a slot
never touch each other's chunks, and the transaction that compacts the slots deletes the chunks of winners and losers.
Each chunk is written only if the one before it exists, and the append only if the last does, so an etcd that is restored
halfway can't get a reference to nothing. One answer to a read has at most 256 slots (16 MiB) or 8 chunks (4 MiB). A reader
that finds a chunk missing was overtaken by compaction, and reads the slots again. A small entry still takes one round
trip. The figures for 1 MiB below are from before this, when it took one request and not three.

## Getting past a silent member
| option | verdict |
| --- | --- |
| etcd-client's balancer over all endpoints | not tried: it can't tell that a member is silent |
| a short deadline, then the next member | not tried: with slow disks every call would be cancelled before its answer |
| send again to the next member, and keep the earlier copies open | chosen |

The wait before a copy is learnt from recent calls (50 ms to 1 s). Copies go on round the members, because a follower
forwards a write to the dead leader and then sits on it. A watcher for each member keeps a connection ready, replaces
one that has been silent for a second, and steers calls to etcd's leader.

## Measured
Three etcd 3.4.23 members on loopback and one disk, on a busy machine (`crates/storage/tests/storage/measure.rs`).

| append | p50 | p90 | p99 |
| --- | --- | --- | --- |
| embedded, 1,000 B | 0.91 ms | 1.25 ms | 6.2 ms |
| etcd through its leader, 1,000 B | 1.76 ms | 2.30 ms | 7.2 ms |
| etcd through a follower, 1,000 B | 2.14 ms | 3.28 ms | 8.1 ms |
| embedded, 1 MiB | 10.2 ms | 14.7 ms | |
| etcd through its leader, 1 MiB | 15.9 ms | 28.2 ms | |

| fault | time of the call that meets it |
| --- | --- |
| the member in use is a killed follower | 3 ms (one run) |
| it is a paused follower | 54 ms (one run) |
| our link to etcd's leader goes silent | 56 ms (one run) |
| etcd's leader is paused | median 747 ms, worst 1.09 s (20 runs) |
| every sync on every member takes 500 ms | median 1.10 s, worst 2.02 s (12 appends) |

The aim was 300 ms for any one member. For etcd's leader no client can meet that: nothing commits until the others have
waited out their election timeout, 500 to 1,000 ms. A standby must therefore not count the time in which its own reads
were stuck as the leader's silence.

## Bringing a member back
`etcd_member` wipes a returning member and adds it as a learner whenever the others have a quorum, since its disk may
be old. With no quorum it starts on its disk, and with no disk either it waits.
- The wipe comes before the removal. In the other order, a crash in between leaves the disk of a removed member, which
  looks sound and can never start.
- The first version took a member that didn't answer in 500 ms for down, and so a busy machine for a blackout. Now only a
  refused connection counts; silence gets three seconds or more.
- etcd's strict reconfiguration check is off, as it refuses changes for five seconds after a member connects.
  A linearizable read through the others proves the quorum instead.

## Building without protoc
etcd-client runs `protoc` at build time. `.cargo/config.toml` points it at `scripts/protoc`, which uses the system's, or
else builds protox, a compiler written in Rust. PyPI's grpcio-tools would have needed pip. With neither protoc nor etcd
on the path, a clean `cargo check` of this crate took 29 s, protox included.
