# Taking the audit off the step's path

Status: current.

This design was given up, since it [blamed a drift on the loop](bugs/drift-taken-for-a-change.md). Every member now hashes all of each result, or [watches it](watching-the-state.md).

## The problem
After `apply`, each member hashes its share of the state. In 759261fb it then hashed the whole state, if that had at most 32 MiB, or waited until the leader had
a hash of every block. Only then did its loop get the state. So 512 workers with 12 MiB each read 6 GB more in every step, which is 22% of the machine's processor time.
Both serve one rare case: every hasher of some block is lost before it has reported, and the loops then change that block unseen.

Such a change shows only against a hash of that block from before the loops got it. A survivor can take that hash, wait for it, or compute it again by a replay. We found no fourth way.

## The options
The times are median steps without faults on a quiet Zen 3 with 32 cores, in single runs of 6 to 8 s. The two columns for each job are two sittings, which differ by a few ms.
The switches are in 84061433 and d82b1653, which are merged without their changes.

| option | main job, ms | | medium.toml, ms | | verdict |
| --- | --- | --- | --- | --- | --- |
| 759261fb | 335.7 | | | | |
| Go on at once, and have one member replay in the rare case: the *deferred audit* | 319.9 | 322.6 | 386 | | Built in 9c2f5e5a, and removed. See below. |
| Every member hashes a small state whole, on three threads | 402.8 | | | | The caller waits for threads that wait for a core. |
| The same on one thread | 343.3 | | 425, with a limit of 128 MiB | | Slower than 759261fb. It would have cost six points of goodput. |
| Wait for a hash of every block | | | 440 | 403 | **Kept for large states.** |
| **The first member of each host to end `apply` hashes a small state whole** | | 324.5 | | 400, with a limit of 128 MiB | **Chosen.** The limit stays at 32 MiB. |
| Hash on another thread, behind the loop | | | | | It would race with the loop, whose changes are what the hash is to find. |
| Believe the survivors if a block has no hash | | | | | A change by the loops would get into the model unseen. |
| More hashers for each block | | | | | It only makes the case rarer. waves.toml has seven, and lost them all. |

The machine's own host was busy during the first sitting's runs of medium.toml.

## Why the deferred audit went
It made a healthy survivor reload, [against promise D7](bugs/drill-fails-for-a-replay-of-lost-hashers.md). It also [took a sole survivor's drift for a change](bugs/drift-taken-for-a-change.md) at any size of state.
With it went a part of the leader, a message, a state of the host's workers, and an excuse in the simulator's oracle.

## The design
A host is what is lost, so one whole hash on each host is enough. A member with a small state looks at its messages once, without waiting. Unless its host has such a hash already, it takes one.
The host tells its other members, and reports that hash in place of the member's share. So any host that survives covers every block, and the leader needs no new rule to compare them.

Where members have cores of their own, they end `apply` together and all hash, side by side. That takes 0.4 ms for 12 MiB on a Zen 5. Where they share cores, few do: 69 to 88 of the main job's 512 in a step.
Among fewer than twelve hosts every member hashes, since a sole survivor needs a hash of its own.

Nobody waits for the sum of a small state, so among many hosts the leader no longer announces it. With that broadcast, a starved wide fleet in the simulator had a healthy host removed.
Such a member compares its whole hash only when the shares change, since until then nobody is lost.

A snapshot whose hashers contradict an earlier hash that has only one voter is a tie, which a replay decides (`Proof::tie_with`). Our first three scripts for it never reached it, since they lost every hasher
of the block. It takes one that reports and is lost afterwards, and a snapshot that is ordered only after the loops have run. The script for that
[found a gap in the rule](bugs/changed-snapshot-of-removed-members.md), and fails without the rule.

A worker whose last hash took over 0.4 ms tells its agent that it has submitted everything before it hashes again, so the last round runs beside that hash.
That could gain 0.7 ms in medium.toml, which our runs can't resolve (389 ms without, 387 to 393 with). At 15.8 GB that hash takes about 23 ms, by arithmetic.

## What it costs
Against the deferred audit, about 2 ms of the main job's step, and about 15 ms of medium.toml's. So for a large state **the audit is on the path again.**
The stand-ins share cores, and end `apply` tens of milliseconds apart: medium.toml's last worker spends 53 ms between `apply` and its step. But the workers then submit at different times, and the last round takes 38 ms in place of 64.
With equal `apply` times the wait is one round trip to the leader, which we have not timed.

## Hashing while waiting, which was reverted
This came later, for medium.toml's 53 ms. In 71e9ccda, a member with a state of 32 to 512 MiB hashed the rest of it while it waited, on up to eight threads. The first to finish sent its hash, and the leader passed that on as the sum.
So one member hashed the whole state, and those that ended `apply` later waited for nothing. Two parts of it stay. A member stops hashing a small state once another on its host has finished, and a whole hash reuses that of the share.

These are single runs of 9 or 10 s on a quiet Zen 3 with 32 cores, in one sitting. The switches are in 358843f9, which is merged without its changes.

| | median step, ms | the slowest worker's wait, ms | whole hashes in a step |
| --- | --- | --- | --- |
| medium.toml, waiting | 405.2, 405.0 | 51.5 | 0 |
| hashing while waiting | 391.0, 386.3 | 29.4 | 1 |
| no wait and no whole hash, which is unsafe, as a bound | 384.9 | 3.6 | 0 |
| the main job, as before | 326.3 | 7.2 | 118 |
| **with hashes that stop** | 322.6 | 6.5 | 36 |
| with one whole hash for the fleet, which the leader passes on | 332.4 | 1.9 | 3 |
| no whole hash and no fingerprint, as a bound | 321.5 | 0.3 | 0 |

So it came within 1 to 6 ms of the bound in medium.toml. The whole wait costs only 20 ms, because it spreads the submissions, and the last round is then shorter.
The main job's runs were disturbed by other tenants, so its 4 ms are not established. The count of hashes is. We did not trace why one hash for the fleet was slower.

**It lost on safety, and 67b6a10a reverts it.** If the first member has drifted, its hash speaks for every block. An independent check broke it twice on real processes, each time with the hashers of a block lost.
Healthy survivors got the error for a changed state. And a loop's change that equals the drift was committed, which is a wrong model. Both jobs hold after the revert. It was on the main branch for about a minute.

We had seen the first in a script, and had wrongly accepted it as rare: a lone report of a share has the same weakness, but only for that share. Our scripts, and 600 seeds with such a state, missed the second.
Passing on only a hash that two members have would close both, and keep most of the gain. It needs a new field in a message, and **was not built.**

## Why some wait must stay
We looked for a design in which no member waits at all, no healthy survivor replays, and every change is still found. There is none for a runtime that only reads the state.

Take the first loop that gets the result, and a block of which nobody has a hash or a copy yet. Let all members that would hash it be lost. In history A, `apply` gave that block the value x, and the loops left it alone.
In B, `apply` gave y, and the loops wrote x. Every survivor's memory and every hash are the same in both. A must go on, and B must be refused. Only computing `apply` again tells them apart, and only workers can do that.

That also rules out waiting only before the next `apply`. The state still exists then, but the loop has had it, so a late hash gives x in both histories.
So before any loop gets a result, every block must have been read once by somebody. A member that ends `apply` first waits for that, or reads the blocks itself. With equal `apply` times it is one share and one round trip.

## Wrong guesses
- We had credited the deferred audit with 74 ms of the main job's step. 60 of those were the threads of the whole hash, which 759261fb did not have.
- Alone on a core, the whole hash takes 0.42 ms, so we expected to lose under a point by giving it back to every member. With 512 at once the step took 23 ms more.
- Hashing the blocks in reverse, to find the last ones in the cache, took the same 0.42 ms. Prefetching took 0.99.

## Tests
`crates/sim/tests/scripts/uncovered_results.rs`.
