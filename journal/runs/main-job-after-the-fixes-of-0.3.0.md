# The main job after the first fixes of 0.3.0's bugs

`instep drill workloads/lumenfold-s3.toml --duration 62` ran as root on a quiet machine with 32 cores of an AMD EPYC, with 9aeb2be8 and d85d9633 in turns, and the seeds 20270111 to 20270113.
d85d9633 has the reading back of every put, the new rules for votes, and the comparison after a wait. The stand-ins are in Rust, so this shows nothing of the changes to the Python package. All six runs passed the checker, and none removed a healthy worker.

| | 9aeb2be8 | d85d9633 |
| --- | --- | --- |
| goodput | 0.923, 0.928, 0.923 | 0.928, 0.928, 0.928 |
| the median step, ms | 320, 320, 320 | 320, 321, 320 |
| from agreed to committed, median, ms | 633, 633, 635 | 949, 950, 818 |
| the same, 99th percentile, ms | 959, 958, 986 | 1,587, 1,281, 1,304 |
| read from the store, MiB | 109, 115, 117 | 1,018, 1,035, 1,031 |
| the runtime's cores | 6.28, 6.13, 6.19 | 6.42, 6.32, 6.17 |

Goodput is the same, within the runs' spread. [Reading back](../reading-back.md) costs one more request of 50 to 250 ms for each commit, so a receipt comes about one step later, and the store gives out all that it takes.
A loop that calls `commit` pays that request in every step. It was not timed.
