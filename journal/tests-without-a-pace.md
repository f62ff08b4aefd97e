# Tests that ask for no pace

Status: current.

## The problem
CI passed in two of eleven recorded runs. Of the ten failures that refused finished work, five were tests that needed so many steps in so many seconds, on a machine whose hypervisor took half of the time.
Such tests also had to run alone, for five of the suite's minutes. To raise their limits would only have made them looser: they are what notices a step that has become dear.

## What a step costs
At any moment a job computes, waits for a disk, waits for a timer, or waits for a core. Only the last, and the length of one sync, are the machine's. So tests/step_cost.py measures the other three, and each has a limit.

| measure | how | what it catches |
| --- | --- | --- |
| processor time | /proc, over all of the job's processes | more work in a step, also work that grows with the job's age |
| syncs | a preloaded counter, and etcd's own | more waits for the disk |
| idle time | 20 samples a second of whether any thread runs, or waits for a core or a disk | a timer or a lost wake-up, in the protocol or in a shell |

A step that takes 45 s fails the test too. crates/sim/tests/scripts/paces.rs has the old rates on the simulator's clock.

| test | the old limit for a step | processor ms: found; limit | idle ms: found; limit | syncs: found; limit |
| --- | --- | --- | --- | --- |
| the store's growth, directory | 100 ms | 14 to 21; 70 | 0.6 to 1.5; 20 | 11.1 to 11.6; 18 |
| the same on S3 | 100 ms | 20; 70 | 0.8 to 2.2; 20 | 6.1; 10 |
| the disks' growth | 93 ms | 18; 70 | 0.9; 20 | 11.3; 18 |
| the ledger's growth | 120 ms | 18; 70 | 0.6; 20 | 4.3; 8 |
| 400 steps that are given up | 150 ms | 6; 70 | 1.3; 20 | 4.0; 8 |
| mismatches after 2,000 steps | 100 ms | 9; 70 | 0.9; 20 | 6.1; 10 |
| the long log | 1.9 s on eight cores | 1,030; 3,000 | 12; 200 | 40; 80 |

Those are from one run of four at a time, at a load of about 50 on 32 cores. With a sleep of 100 ms put into each step, the idle time was 93 ms even at a load of 100.

| other option | why not |
| --- | --- |
| Leave stolen time out of each wait | It has no cap, and excuses an idle hang. It knows nothing of other tests or of the disk. |
| Processor time and syncs alone | A sleep of 100 ms in a shell would pass, and the simulator has no shells. |
| Run in memory | The disk is part of what is tested. |

**What is given up.** On a starved machine some thread is nearly always waiting for a core, so a timer can hide there. It shows in any run with cores to spare.

## The other tests

| test | it asked for | it now checks |
| --- | --- | --- |
| the timeline | means of 20 ms | each slice against the times that the workers record, which holds at any speed; the medians; and the means in the simulator |
| a takeover among commits by snapshot | 37.8 s between commits, through a proxy that a busy machine slows | the same 37.8 s on the line's clock, where an upload counts by its bytes and all other time in full; and in the simulator |
| the links | proxies that never stall, as threads of one interpreter | the same; a process for each proxy [was tried and undone](bugs/copies-on-a-starved-slow-link.md) |
| 56 hosts on one core | one particular core, and was excused if a quarter of it was stolen | a quota of one core over four, with no excuse; and the agent's wake-ups, which a busy machine only lowers |
| the transformer's example | 280 s in all, of which it needed 111 | 450 s of processor time, of which it needs 177, and 70 s of idle time; and the example's own limit for each stage |
| the drills of a trace and of faults on workers | joiners within the 2 s for which they stay | a `[[wait]]` stops the schedule until they are members, for 30 s at most; and the 2 s in the simulator |
| scenario 4190 | that a starved shell meets a race | the race itself, with ptrace |

A deadline that the manual promises can't be proved on a stalled machine. Those tests keep their limits, and get cores of their own.
