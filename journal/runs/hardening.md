# Hostile input, fuzzing and the soak, up to 759261fb

What happens when the bytes that reach instep are wrong, and when a job runs for long.

A stranger, a damaged disk and a worker's stray writes must never crash a process or change an answer. Whoever holds the
token is trusted not to lie, and so is a worker's own tensor: a wrong gradient is summed like any other. A worker runs as
the agent's user, so nothing here stops one that means harm. [journal/fuzzing.md](../fuzzing.md) has the reasons.

## Real processes
`tests/test_hostile.py` does each of these to a running job, on a coordinator's port and on an agent's. The job must keep
its epoch and run no step twice. These jobs have `--no-tls`, so that the test can write any part of the handshake by hand.

| attack | outcome, and the line in the log |
| --- | --- |
| an HTTP request | hung up on: `turned away ...: the other end does not speak instep's protocol` |
| a wrong token, or a recording of a good proof | `turned away ...: the two ends have different tokens` |
| another protocol version | `turned away ...: the other end speaks protocol version 999 and this one 2` |
| a length of 4 GiB, or a wrong checksum, after a good proof | `hung up on ...`: `is over the limit`, or `does not match its checksum` |
| 1,000 idle connections on each port | others still get in, and all are closed after 10 s: `did not prove the job's token in time`. The median step took 29.3 ms before, 29.5 ms meanwhile and 30.2 ms after |
| a host with another job's data (coordinator only) | it exits: `turned away ...: it holds another job's data` |

With the default settings, `tests/test_token.py` gives a stranger the address of a standby that has gone. It relays an
operator's handshake to the leader and sends `instep stop` after it, which must not stop the job.

Each reason for turning a stranger away gets one line every 5 s at most, with a count of the rest.

A worker that writes zeros, noise, a wild length, a wild place or a broken signature into its shared memory is killed
(`it has scribbled on its shared memory`), and every sum of the others is checked exactly. It can't write to the results
that its neighbours read. A scribble that happens to leave a well-formed queue looks like a wrong submission, and that
step is refused for a mismatch.

## Fuzzing
```
cargo test -p instep-mangle        # fixed seeds, a few seconds; part of `make test`
cargo install cargo-fuzz --locked
fuzz/run.sh 90                     # libFuzzer, 90 s for each target; stable Rust will do
```

Overflow checks are on. The counts are those of each target's last run of 60 to 90 s, on one core of a busy machine, which found nothing.

| target | input | beyond not panicking | inputs |
| --- | --- | --- | ---: |
| `handshake` | a stranger's bytes on a real port, with and without TLS | nobody is let in | 27,214 |
| `frames` | a stream, in reads of any size | both frame readers agree | 345,446 |
| `messages` | any bytes, as ten types of message | what decodes encodes again | 401,138 |
| `chunks` | edited chunks in an all-reduce | | 278,916 |
| `to-leader` | a five-step job with edited messages from hosts and operators | | 6,685 |
| `to-host` | the same, from the leader | | 6,703 |
| `socket` | the same, from workers | | 16,120 |
| `queue` | the same, with edited submissions in shared memory | every tensor that is read is in bounds | 34,880 |
| `saved` | the same, with edited ledger items, commit records, promises and listings as they are read back | | 9,160 |
| `segment` | a damaged log file | no piece has other bytes | 75,209 |
| `ledger` | a damaged embedded ledger | it opens as it once was or empty, and takes entries | 20,662 |
| `slots`, `write-count` | a disk's commit record and promise, damaged or forged | damage gives a saved value or none; the next write reads back | 10,857 |
| `stored-record` | a commit record in a store, damaged or forged | damage is called damage, and still fills its number | 9,231 |
| `object` | a damaged object of several pieces | the scrub and a reader find the same pieces, with the right bytes | 11,388 |
| `names` | a file's name in a store | only what is listed is deleted | 10,527 |
| `chunk-reference` | a slot in etcd | no entry passes for a reference to chunks | 1,153,971 |
| `image` | a snapshot's state | | 2,199,531 |
| `workload` | a file and overrides | what is accepted reads back the same | 338,602 |

No decoder failed. Behind them, messages that were well-formed but impossible made the machines run out of memory in three
ways and overflow in a dozen places, all fixed. These runs are short, and more of that kind is likely to be left.

Not fuzzed: the page's HTTP parser, etcd's and the store's clients, and TLS beyond its first message, which are all
libraries; what the worker library does with a wrong message from its agent; and memory errors, since stable Rust has no sanitizer.

## The soak
```
python3 benchmarks/soak/sample.py .venv/bin/instep workloads/soak.toml out/soak     # one hour, as root
python3 benchmarks/soak/table.py out/soak
```

32 workers on 8 hosts, three coordinators on etcd and a store, with a fault every three seconds. Faults that end a process
keep to the same few targets, so that the rest live for the whole hour. The table compares those survivors' first ten
minutes with their last, and ends with the checker's verdict.

One hour at `9fd8127`, on a machine that was busy with other work: 10,928 steps, 1,524 epochs and 1,205 faults. The checker
passed it. Figures are medians of the first ten minutes and of the last ten.

| | first | last |
| --- | ---: | ---: |
| step time, ms | 314.5 | 315.1 |
| an agent's descriptors | 57 | 58 |
| an agent's shared memory, MiB | 20.3 | 20.3 |
| an agent's private memory, MiB | 18.7 | 20.9 |
| a worker's private memory, MiB | 4.1 | 4.1 |
| a coordinator's private memory, MiB | 2.3 | 2.6 |
| etcd's private memory, MiB | 39.7 | 54.7 |
| the fullest host disk, MiB (peak) | 26.4 (32.5) | 31.7 (34.4) |
| the store, MiB | 11.9 | 11.2 |
| the ledger's database, MiB | 0.4 | 0.4 |

etcd and the disks level off after half an hour. **An agent's private memory still creeps,** by 2 to 3 MiB in this hour and in
one at `4956a6c`, and an hour can't show whether that ends. It was 15 MiB before `malloc` was held to four arenas.
An earlier soak found shared memory leaking from snapshots that were given up, which `ef8fc7c` fixed.
