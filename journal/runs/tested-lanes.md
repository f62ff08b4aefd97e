# An independent test of lanes

Four hosts with 1, 3, 8 and 5 cores and seven workers ran on real processes, on a machine whose load was 120 to 210 on 32 cores. The commits were 556ce8b2 for the first run, and e796b772 for the others.
A step had eight tensors of 0 to 7 million elements, up to 72 MiB, with sizes one off the powers of two. They had five types (bfloat16 was left out) and all five operations, and changed after every six steps, so that plans were made and left.
Every `apply`, replays included, compared every element with what the step's samples give. Each host was behind a proxy, and a fault struck once 6 MiB more had passed.

| run | faults | steps; calls of `apply` | found |
| --- | --- | --- | --- |
| with a store | 58 | 667; 2,995 | no wrong element, sample used twice, or hang |
| without a store, and all seven workers needed | 40 | 120; 836 | the same |

The faults were kills of a host or a worker, pauses of 0.1 and 2.5 s, a proxy that stood still for 0.5 or 3 s, one connection reset or silently dropped, and all of a host's incoming connections silently dropped.
In the first run the job often outran the hosts that were catching up, so many faults hit a host that was no member. One step of `advance` was given up when its only member was paused, as the manual allows.

## What costs time
- **Connections that die in silence cost a large step 4.6 to 7.0 s,** in three runs of one fault each. With steps under 2 MiB it was 0.1 to 1.0 s. A link's deadline grows with its shards. Nobody was removed.
- **A second such fault within 10 s removes a host,** by the rule for broken links. After three removals in 12 s, a host that `--min-workers` needed was kept out for 32 s, while the job stood still. That wait doubles up to 64 s, whether or not the job needs the host.
- Under the first run's load, links through the proxies failed before any fault, and hosts were removed for that. One Python process ran all proxies. It didn't recur in the other runs.
- In one of the six short runs, the worker of the one-core host had not reached its agent after two minutes. That agent's own timers were 15% late, so its core was probably taken by other work. This was not traced.
