# Lanes: the all-reduce of large steps

Status: current.

## The problem
A step of the 1.3B model has 5.26 GB. A host topped out near 0.7 GB/s however many cores it had, since two threads ran all its sockets, and large steps took 1.3 to 2.1 times as long as under Gloo.
A profile of 759261fb had 21% in TCP with 4 KiB a read, 17% in page faults, 14% in the log and 11% in copies. Tuning those gained 4 to 26%, while a prototype with one thread for each stream of chunks was 2.2 to 4.8 times as fast.
That prototype, **the floor**, sums, encrypts, sends and hashes, but negotiates and saves nothing, and has no Python.

## The design
A **lane** is a thread with its own runtime, `Exchange`, `Links` and connections. It takes whole shards, and moves each in **stripes** of 128 KiB for each host, so that a chunk is summed, encrypted and sent while it is in that core's cache.
The control loop sees only the trait `Collective`. A connection carries both directions, which halves a wide fleet's handshakes. A step of 4 MiB among 32 hosts has one lane.

| rule | why it holds |
| --- | --- |
| No bit depends on the number of lanes | Each element is a left fold in the order of the membership, whoever owns it. `tests/test_lanes.py` compares digests with one core and with three. |
| Hosts may have unlike cores | All work out one `LanePlan` from the membership. A host with fewer cores runs several lanes on a thread. |
| No unauthenticated byte reaches a worker | A chunk is decrypted into memory of its own. Only a finished stripe is copied to the heap, and a worker gets a round only when all its shards are reported. |
| No byte of an aborted attempt reaches reused memory | A lane holds the region that it writes. A sum is dropped unless its attempt was still open after the last read of an arena. |

## The roofline
Passes over a step's bytes on one of two hosts with two workers each. With many hosts, the rows for the wire double.

| pass | reads and writes of memory | passes in the cache | in the floor? |
| --- | --- | --- | --- |
| two workers copy in | 4 | | yes |
| local sum | 2 | 2 | one fewer in the cache |
| send: copy, encrypt, copy to the kernel | | 3 | without the first copy |
| receive: copy from the kernel, two copies in rustls, decrypt, copy out | | 5 | only two |
| merge; hash; copy to the heap | 1 | 3 | yes |
| the log: checksum, and copy to a tmpfs, whose new pages are zeroed | 4 | | no |

On one core of a Zen 3, AES-128-GCM runs at 7.7 GB/s, and the hash at 49 GB/s in the cache and 11.5 from memory. A worker copies in at 5 to 6 GB/s while the lanes run.
Measured, a lane carries 0.5 GB/s of results there. With all 32 cores busy, a step costs twice the CPU time that it does on 8, and the floor's rate rises by only half.

A profile with 128 MiB a step, on a busy Zen 5, without the heap's first growth:

| share | where |
| --- | --- |
| 24% | the log, nearly all in the kernel, which allocates and fills the pages of the tmpfs. A real disk takes direct writes, which were not profiled. |
| 21% | the lanes in the kernel: TCP and wake-ups |
| 12%; 10% | AES; copies and `malloc`, mostly in rustls |
| 7%; 3% | the sums; the hash and the copy to the heap |
| 6% | the workers' copy, and the rest of their library |

## Results
A quiet Zen 3 with 32 cores, over loopback, with TLS and the log on a tmpfs. A step has 400 f32 tensors and no compute. These are mean milliseconds in three runs of 05b4345a, with switches added for the next table.
The machine's own host was busy at times, most of all in the first run. The peer is the best single run of Gloo or Open MPI with four ranks, on 8 cores, of which they used at most 5.3. At 1 GiB only Gloo ran. The floor ran once.

| MiB; hosts of workers; cores | instep | peer | floor | median over the peer | over the floor |
| --- | --- | --- | --- | --- | --- |
| 16; 2 of 2; 32 | 16.7, 18.8, 17.7 | 23.3 | 7.7 | 0.76 | 2.3 |
| 256; 2 of 2; 32 | 129, 142, 117 | 301 | 79 | 0.43 | 1.6 |
| 1,024; 2 of 2; 32 | 1,110, 507, 447 | 1,307 | 301 | 0.39 | 1.7 |
| 16; 4 of 1; 32 | 24.1, 21.3, 20.3 | 23.3 | | 0.91 | |
| 256; 4 of 1; 32 | 283, 241, 255 | 301 | 151 | 0.85 | 1.7 |
| 256; 2 of 2; 8 | 238, 209, 213 | 301 | 149, earlier | 0.71 | 1.4 |
| 256; 4 of 1; 8 | 500, one run | 301 | 302, earlier | 1.66 | 1.7 |

The aims were 0.5 of the peer on two hosts, 0.9 on four, and 1.4 times the floor. So instep wins by using more cores. On the same 8, four hosts of one lose to Gloo, and even the floor only draws.
With twelve cores a host in place of three, a step took 123 and 124 ms in place of 249 and 279. That is 2.0 and 2.3 times the rate, for an aim of 2.5. The floor gains 1.9 times, which points to memory, but no counter was read.

**Small steps without compute got slower.** 4 MiB among eight hosts of two took 30.4, 28.2 and 27.0 ms, against 27.8, 23.8 and 24.7 for 759261fb, with 14% less CPU time. It had one lane where it had two threads.
So the first four lanes now need a quarter of the bytes, and that step [takes 24.5 ms](runs/figures-goodput.md). The main job still has one.

Each change by itself, on 2 hosts of 2, with one run without it:

| change | without | with | verdict |
| --- | --- | --- | --- |
| All since 759261fb; 256 MiB, 8 cores | 396 | 209 to 238 | 1.9 times as quick |
| Up to four threads write the log; 256 MiB, 32 cores | 170 | 117 to 142 | about a quarter |
| No bounce copy on a tmpfs; 256 MiB, 8 cores | 220 | 209 to 238 | within the noise |
| Huge pages for arenas and the heap; the same | 206 | 209 to 238 | **none here.** Alone on a busy Zen 5, copying and summing were 1.3 to 1.5 times as quick |
| A worker tells its agent of every 8 MiB; 64 MiB, 32 cores | 38.1 | 38.1 | **none,** though we expected 15% |
| AVX in place of SSE2 for copies past the cache, alone on a busy Zen 5 | 12 GB/s | 14 to 17 | not timed in a step |
| Kernels for AVX-512 | | | not timed by itself, and a Zen 3 has none |

## Every type and operation
`cargo run --release -p instep-reduce --example kernels` has random inputs, and `benchmarks/every_type.py` times whole steps from Python. On a busy Zen 5, six workers' floats are summed at 14 to 26 GB/s for every operation, which is the speed of memory.

| the worst gaps | before | after |
| --- | --- | --- |
| A host of one worker sent 16-bit floats and integers widened. Now the owner widens them. Bytes sent, over the step's, among four hosts | 2.25 | 1.5 |
| The mean of i32s divided one element at a time. It now divides as f64, which is exact below 2^53. ms for 256 KiB | 0.368 | 0.023 |
| Means of i64s, and `sample_mean` of i32s, are summed and divided in 128 bits. ms for 256 KiB, where f32 takes 0.009 | 0.14 to 0.27 | the same |

A host of several workers still sends 16-bit floats as f32, since a result is rounded only once.
From Python, on the quiet Zen 3 with 2 hosts of 2, a step of 4 KiB took 1.6 to 2.5 ms for every type and operation, and one of 1 MiB 3.1 to 8.6. One of 16 MiB took 10 to 16 ms in f32 and f64,
12 to 18 in 16-bit floats, and 10 to 21 in integers. The worst was the `sample_mean` of i32s.

## What lost
[A later page](passes.md) has the second try at AWS-LC and at rustls's copies. The first four are in commit 7ee83d6e. Times are for 256 MiB on 8 cores of the quiet Zen 3, where the same code took 195 to 218 ms, one run each.

| idea | result |
| --- | --- |
| AWS-LC in place of ring | Its AES took about 0.6 of ring's CPU time on a Zen 5, but ran at 4.0 GB/s against 7.7 on a Zen 3, and it is a large C build. |
| Parts of 64 or 256 KiB; a window of 1 MiB | 231, 216 and 217 ms. |
| Two or four lanes in place of eight | 317 and 242 ms. With four hosts on those cores it made no difference. |
| A snapshot after every 512 MiB of log, so that segments are reused sooner | About 8% quicker. But it only helps a state that is far smaller than a step, as the benchmark's 8 bytes are, and no real job's. |
| rustls's unbuffered API | Read, and not built. In 0.23.49 it still copies each record out after decrypting it, and it adds a copy when sending. |
| Decrypting straight into the results, or kernel TLS | Not built. The first needs a record layer of our own, and the kernels that we had lack the second. The copies are a tenth of the CPU time. |

## What is left
- A step still calls `malloc` for each chunk and TLS record, though it touches no new page: faults in a step of 4 MiB among 16 workers fell from 8,500 to under 300.
- Relays still resend kept payloads, which the window bounds, and don't compute them again.
- The log's checksum is a second hash of each shard, at 2% of the CPU time. The shard's own hash has another seed, and the format is fixed.
- Nothing here was timed on a real network.
- Two-way connections brought [one stall](bugs/wake-up-taken-for-bytes.md), which the simulator could not show.
