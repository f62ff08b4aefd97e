# Measuring the peers fairly

Status: current.

The issue asks for three times the steps/s of the best elastic peer. That means something only if the peers are at
their best, so most of the work was finding out how we were handicapping them. `benchmarks/peers/README.md` describes
the harness; `runtimes.py` there has the settings that were kept.

Up to the last section, all figures are from 2027-01-04, on one 32-core Xeon VM with 125 GiB, over loopback. **The machine was shared**, so each
run records the cores that others used. These are the peers alone: a claim against them needs `make bench` on an idle machine.

Versions: PyTorch 2.16.0, torchft 0.2.0, Open MPI 4.1.4 (Debian) with mpi4py 4.1.2, and Horovod 0.28.1 on PyTorch 1.13.1.
Horovod built in under three minutes. torchft would not import with OpenTelemetry 1.46, and does with 1.39.1.

## Flat out
4 MiB in 400 tensors, with generate and apply. Steps/s: the median of three runs of 5 or 10 s, and the worst. Every
result passed its checks.

| | 32 workers | 128 | 512 |
| --- | --- | --- | --- |
| DDP on Gloo | 14.0 (13.8) | 3.30 (2.63) | 0.30, one run |
| Gloo, fused | 24.8 (22.8) | 3.71 (3.60) | 0.36 (0.35) |
| **Gloo, two levels by hand** | 20.7 (20.5) | **9.59** (6.49) | **2.92** (2.21) |
| torchft, fused | 18.4 (18.2) | 3.54 (3.34) | 0.33 (0.33) |
| Horovod on Gloo, fused | 6.06 (5.93) | out of ports | not run |
| Horovod on MPI over TCP, 400 named (not elastic) | 31.1 (20.7) | 9.23 (4.05) | not run: about 77 GiB, by arithmetic |
| Open MPI over TCP (not elastic) | 85.4 (45.4) | 15.0 (13.2) | 1.85 (1.54) |
| Open MPI on shared memory (not elastic) | 86.0 (56.3) | 17.2 (13.0) | 4.69 (3.42) |

Others used from 0 to 14 cores during these runs. Open MPI polls, and suffers far more from that than Gloo does, so **its
medians are too low**. With no other load its runs gave 88.9, 15.0 to 15.9 and 4.00 over TCP, and 123, 21.1 and 4.69 on
shared memory. Those are the figures to beat.

### What was tried (single runs of 3 to 10 s)
| choice | steps/s | kept |
| --- | --- | --- |
| Open MPI's algorithm, TCP, at 32 / 128: its own choice; reduce then broadcast; ring; Rabenseifner | 70 / 15.3; 30 / 11.1; 48 / 10.1; 83 / 15.7 | Rabenseifner |
| the same on shared memory | 108 / 24.5; 38 / 14.9; 110 / 14.3; 144 / 21.7 | the same; a tie with its own choice |
| its own choice at 512 over TCP, against Rabenseifner, both undisturbed | 3.2 against 4.0 | |
| Open MPI spinning, not yielding, at 32, with two cores taken by others | 30 over TCP, 27 on shared memory | yielding |
| Horovod on MPI at 128: cycle of 1 ms; 10 ms; fused by hand | 5.3; 5.0; 8.8 (3 to 5 cores taken) | named, 1 ms: it is the one peer that negotiates as we do |
| Horovod on Gloo at 32: named; grouped; fused; named at 10 ms; fused at 0.1 ms | 4.3; 4.4; 6.3; 4.4; 5.9 | fused |
| DDP at 32: buckets of 25 MB; 1 MB | 13.8; 7.2 | 25, but 1 when there is compute to overlap |

All but the third row were taken before `apply` was made to sweep all 12 MiB of state, as the stand-in's does.

**Wrong guess: that a fused buffer is Gloo at its best.** Its all-reduce is one ring, and at 512 workers that is nearly
all messages. A dozen lines that sum by host first make it eight times faster. Stock DDP doesn't do this, but an expert
would, and it is our own trick, so it is the "best elastic peer": three times it is 29 steps/s at 128 and 8.8 at 512.
Its subgroups are not tested under faults.

Horovod's old Gloo listens on a port for each pair of workers. At 128 on one machine `bind` fails for want of ports,
so the driver no longer tries.

## Under faults
32 workers on 8 hosts, 300 ms of compute. **There are no good medians yet:** by the time the harness worked, the
machine was full. These are single runs, with the peers running at the same time as each other.

| goodput (stalls at the faults) | mixed; little else running | kills; 23 to 29 cores taken | silent losses; 29 to 30 | pauses; 31 |
| --- | --- | --- | --- | --- |
| DDP under torchrun | 0.44 (4.0 to 5.3 s) | 0.23 (4.0 to 5.6 s) | 0.20 (5.0 to 11.9 s) | 0.14 (10.7 s) |
| torchft | 0.64 (1.5 to 1.9 s) | 0.46 (1.2 to 1.8 s) | 0.41 (1.0 to 1.9 s) | 0.26 (0.2 s) |
| Horovod on Gloo | 0.04 (never recovered; 3 s timeout) | 0.11 (10 to 12 s) | | |

Only the first column says much, and it is from before the changes to `apply` and to targets (below). In the others the peers' short timeouts also dropped healthy workers, and new hosts
were slow to import PyTorch. No run gave a wrong result. torchft goes on without a paused worker.

The first run of instep through this driver, on `mixed` with 9 cores taken, gave 0.93, and a worst stall of 0.27 s.

### What was tried
- **Name lookups.** At first torchrun scored 0.06 and torchft never started. PyTorch looks up the name of each address
  that it connects to, and here that took 5 s, longer than the timeouts. The peers now run with lookups off.
- **torchrun** forks its workers from an agent that has imported PyTorch, so a restart imports nothing. Agents meet at a
  store of their own, which no fault hits. The collective's timeout is 1 s, keep-alives 1 s with two missed, and the last
  call 1 s. With 0.5 s and one missed keep-alive it did not get going (on the full machine).
- **torchft** has a 1 s timeout, and 0.5 s for heartbeats. With 0.4 or 0.6 s, and 0.3 s for heartbeats, it did not finish
  a run in 95 s (on the full machine). On an idle one shorter timeouts may win: `--tune timeout_s=0.5` tries that.
- **Horovod** waits out its Gloo timeout even after a kill, and the same timeout bounds its rendezvous. With 60 s it
  never recovered within a run; with 3 s rendezvous timed out and the job exited; with 2 s it did not start. 5 s is
  kept. Its rendezvous server gets a longer listen queue, and a vanished host's workers are killed after 2 s, as ssh's
  keep-alive would have it; that last path has not yet been seen to recover.
- **Targets.** Drawn among all hosts, faults seemed to fall on replacements that were still starting: torchrun felt two
  of four, and scored 0.58. The peers' targets are now drawn among the first hosts.

## On a quiet machine, with the new design
These runs are from 2027-01-08, on 457e7f6f and a 32-core AMD EPYC VM that ran nothing else. The runtimes took turns, with the seeds 4101 to 4103, and every result passed its checks.
Other tenants of the VM's host took 86, 49 and 7 s of processor time from the three rounds, each of which used about 1,400 s.

`main-job` has the main job's model, pace, store and kinds of fault, for 45 s. It has 32 workers on 8 hosts, because with 512 on one machine a peer takes 3 s for a step without any compute.

| `main-job` | goodput | the worst stall, s |
| --- | --- | --- |
| instep, with every step in a store as slow as S3 | 0.948, 0.956, 0.948 | 0.20, 0.21, 0.22 |
| torchft | 0.697, 0.696, 0.704 | 1.60, 1.59, 1.57 |
| DDP under torchrun | 0.327, 0.322, 0.461 | 11.5, 11.4, 4.8 |

| `flat-out`, 128 workers, 6 s | steps/s |
| --- | --- |
| instep, with every step saved | 8.0, 9.8, 10.5 |
| Gloo, two levels by hand | 5.5, 6.7, 7.1 |
| Open MPI over TCP | 5.5, 7.5, 8.0 |
| Open MPI on shared memory | 11.0, 10.3, 12.3 |

So under faults instep loses a sixth of what torchft loses. Without compute it is 1.5 times as fast as the best elastic peer, which misses the aim of twice that, and Open MPI beats it where all ranks share memory.

**A first try failed in `install.sh`.** On a machine that had never had Open MPI, `dpkg-query` failed, and under `pipefail` the script took that to mean that the package was installed.
