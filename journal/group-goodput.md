# The main job's goodput in groups

Status: current.

## The problem
The main job's goodput with groups of four should be within 0.02 of that without. It was [0.77 against 0.93](group-runtime.md#goodput). With a core for each process the gap was only 0.02 to 0.03, so the cause had to be the 16 processes on each core.
Eight hosts on eight cores showed the same gap, 0.80 against 0.93, and the drill put 81 ms of a step between its verdict and the next, against 5.

The stand-ins' applies keep every core busy for about 100 ms of each step. In that time a group did two things that a plain worker does not.
- Every process hashed its whole state, since a group had no [watch](watching-the-state.md).
- It made six round trips in a row: `apply`, the reading of the state, and four hashes. Each waited until the slowest of four processes, and then the head, had a core.

## The design
| change | how |
| --- | --- |
| Each process has a watch of its own. | It decides by its own timing whether to watch or to hash. The head asks all for the whole hash only when the job needs that, and compares them then. It tells the followers when to lift their protection. |
| An order brings the questions that will follow it. | The machine says before `apply` which audit comes next. Each process then applies, hashes its share and arms its watch without a pause, and the head answers the machine's later calls from that one reply. The end of a step is one round trip too, where it was three. |
| A process asks for short time slices while it waits for a message. | The scheduler puts a thread that wakes behind all that have a deadline already. One with a slice of 0.3 ms goes first, and gets no more time for that. It needs Linux 6.12, and no privilege. The slice is put back before any other code runs. |
| Submissions cost less. | They allocate less, and read the log outside its lock. |
| The head always tells its agent at once that the last tensor is there. | The last round then runs beside the closing hashes. |

A follower's drift outside the group's share used to be found at once. It is now found as a plain member's is: at once among two or three members, within 256 steps among more, and by any `flush`.
A sharded state is not watched, and its questions don't come with `apply`: its hash has exchanges, so one process's error would show as the others' different calls.

## Figures
**The gap is now 0.03 to 0.04, so the aim is still missed.** b507f4b7 ran `lumenfold-s3.toml` for 42 s, with and without groups in turns, on a quiet AMD EPYC with 32 cores and the fresh seeds 9301 to 9303.
All runs passed the checker, and none removed a healthy worker. Other tenants took 3 to 4% of the first pair, and 0.1% of the others.

| | plain workers | groups of four | groups before, for 62 s |
| --- | --- | --- | --- |
| goodput | 0.928, 0.928, 0.935 | **0.900, 0.900, 0.892** | 0.768, 0.768, 0.764 |
| median step, ms | 320, 320, 320 | 331, 329, 330 | 384, 385, 383 |
| a mean step's wait for stragglers, ms | 10, 10, 10 | 15, 15, 16 | 42, 42, 43 |
| worst stall for a lost host, ms | 147, 133, 156 | 187, 300, 235 | 224, 232, 274 |

The aim allows about 7 ms a step, and groups cost 10. Four wake-ups in a row remain between the slowest `apply` and the next step: the head's, the followers', and both again for the offer. With short slices they were not traced again.
A loss also costs a group more, since it carries its gradients only at its next meeting.

What each change gains was timed only on a small job, and the last change not by itself. These are single runs of 7 hosts on eight cores of a busy machine. They give the sum of the drill's mean phases, since a short run's goodput moves in steps of 0.04.

| | a mean step, ms |
| --- | --- |
| plain workers | 316, 318, 319 |
| groups before, with 8 hosts | 374, against 324 |
| with the watch and the shorter exchange | 343, 345 |
| and with fewer allocations | 345, 339 |
| and with short slices | 337, 333 |

## What was not built
| option | why |
| --- | --- |
| A log without a lock | A process slept for the lock 1.3 times in a step, for 0.7 ms in all. |
| The next step's offer in the answer to `advance` | It would save two of the four wake-ups after `apply`. But the head would have to open an attempt before it knows that the loop wants one, and not a flush, an evaluation or its end. |
| Spinning at a meeting | The stand-in's clock forgives time in the run queue, so it would score better while it took the others' cores. |
