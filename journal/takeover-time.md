# The time of a takeover

Status: current.

## The problem
A leader's death left 1.3 s between two steps of the main job, and the aim was 0.8 s, without deposing a healthy leader more often. **It is met in the median when the leader is killed, and missed when its machine vanishes.** By the code, the gap has these parts:

| part | ms |
| --- | --- |
| from the last step to the death | 150 on average |
| the standby's patience, its jitter, and its reads every 80 ms | 550 + about 110 |
| four requests to the store in a row: a listing, the newest record, the fence and a second listing | about 280 |
| the claim, the checkpoint and the repeated exchange | about 100 |

## Options
| option | outcome |
| --- | --- |
| A shorter patience | Not built. A busy leader looks like a lost one, so it would be deposed more often. |
| The standby dials the leader itself | Not built. A leader's address may be a loopback or a shared one, so a refusal would prove nothing. |
| Hosts report that their links have closed | Not built. A middlebox can reset them all while the leader only pauses. |
| **Hosts report that the address which welcomed them refuses a new connection** | Chosen. If most members' hosts say so, a standby claims the office after one quiet read. It helps after a crash or a restart, and not when the machine is lost. |
| **The standby lists the store and reads its newest record in the last 250 ms of its patience** | Chosen. It should take two of the four requests off the path of a silent loss. The scan is dropped if the ledger moves, so it knows as much as one just after the claim. |
| Agree steps before the fence is confirmed | Not built. It would save the other two requests, but the fence says which agreed steps the term keeps. |

## Results
A drill had 6 hosts of 2 workers with the main job's model, pace and store, and lost its leader every 8 to 9 s. The machine had a load of 60 to 100 on 32 cores, so these figures are rough. Both versions ran at the same time, with two seeds and 12 takeovers each. All runs passed, and none removed a host or had a needless change of leader.

| ms between steps: least, median, most | before | after |
| --- | --- | --- |
| the leader is killed | 1,038; 1,767; 5,629 | 639; 1,272; 2,190 |
| it vanishes | 608; 1,453; 5,191 | 1,077; 1,407; 5,221 |

In one of those runs, the term began 310 to 770 ms after the claim. The early scan's gain is within this noise.

Later, 594fb2cb and 169f3958 ran the whole `lumenfold-s3.toml` in turns on a quiet AMD EPYC with 32 cores, for 33 s with the seeds 8101 to 8103. The only faults were the leader's: it vanished at 4 and 20 s, was killed at 12 and 28 s, and came back after 2 s.
A gap is the report's stall plus the median step, which was 346 to 356 ms before and 320 after. All runs passed, with four changes of leader, and none removed a worker.

| seconds between steps | 594fb2cb | median | 169f3958 | median |
| --- | --- | --- | --- | --- |
| the leader is killed | 1.23, 1.30; 1.19, 3.11; 1.61, 1.36 | 1.33 | 0.58, 0.76; 0.79, 0.90; 0.55, 0.70 | **0.73** |
| it vanishes | 1.39, 1.37; 1.04, 1.35; 3.24, 1.39 | 1.38 | 1.20, 3.02; 1.01, 1.40; 1.17, 1.12 | **1.19** |

The three gaps of 3 s were [etcd's elections](#when-etcds-leader-is-lost-too). That section also has a run with 100 kept steps, on which no takeover [waits any more](long-listings.md).

What is left:
- The standby's margin counts the last takeover as a late pulse, four times over. That protects a successor that is slow to begin, and it matters only if leaders are lost within seconds of each other.
- A quick successor may meet the dead leader's last put. Its fence then fails, and it scans the store again. One takeover that skipped a term, as that would, took 660 ms from the claim.
- A host with one name for all coordinators has no link to a standby, so it reports no exit.

## When etcd's leader is lost too
In a drill each coordinator's machine has a member of etcd, and one loss in three takes etcd's leader. The election takes 0.5 to 1 s, and the standbys' reads wait for it. Their answer then has the lost leader's last pulse,
which counted as 0.5 to 0.75 s late, so the patience grew by four times that. Three of ten takeovers in a small drill waited until the machine came back after 2 s.

Now the time that a standby's own slow read took counts only once the ledger moves again, which shows that the leader is alive. A slow etcd under a live leader gets the same margin as before, one pulse later.
The patience still begins at that answer, since the pulse may be new. So such a takeover costs the election on top. An etcd on other machines avoids it.

These drills had 4 hosts of 2 workers with the main job's pace and store, and a leader that vanished every 7 to 8 s. The machine had a load of 30 to 50 on 32 cores, and each row is one run.

| seconds between steps | takeovers | least | median | most |
| --- | --- | --- | --- | --- |
| before | 10 | 0.91 | 1.04 | 2.74. The three longest ended only because the machine came back |
| after | 15 | 0.88 | 1.16 | 1.86 |
| after, with 100 kept steps, one in three, and steps of 1 MiB | 12 | 0.87 | 1.47 | 2.29 |

The last row includes the steps' waits for their kept snapshots, which were not told apart. **The aim of 0.8 s is missed in both.** The standby claims the office after 570 to 690 ms as a rule, so that aim needs half of its patience.

## A job's first loss
It still waits 300 ms, where later ones wait 150. Using the silences of the last minute for the first loss too would remove a host at its first stall of 150 to 300 ms, and the main job's healthy hosts [have such stalls](failure-detector.md#a-shorter-timeout). So it was left alone.

## A host that stays cut off
Its relays were given up after 4 s, since a new connection is quicker than TCP's backoff. But the host was then removed, and stayed out for the rest of the cut. Now they are given up only after 4 s without an answer.

Two things still end it. New relays are named on the direct link, so the host is removed once both of its own are lost. And the stalled connection is kept, with a growing queue, until the kernel gives it up after about 15 minutes.
The better design would dial a new direct link while the relays carry the messages, and name new relays through the old ones. That was not built.

## Tests
The last three scripts of `failover.rs`, and in `delegates.rs` the two about a long cut.
