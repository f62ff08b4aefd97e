# Preemptions keep a job at a kept step for ever

Status: open.

**Found by** an independent review of the fixes to kept steps. Release 0.2.0 passes the scenario.

**How it showed.** Four hosts needed 12 s for a kept step's snapshot, and one was replaced every 3 s. The members dwindled to none although successors were waiting, and each new set began the snapshot again.

**Cause.** [The next step now waits](kept-step-is-missed.md) for that snapshot, and joiners are admitted only at a step's end or when no step can run. A snapshot is given up with the last holder of one slice, and keeps none of the others.

**Fix.** Learners are admitted once the next step has all its votes, and has waited for a second, or for a step's time if that is longer.
With a store, the next try at the snapshot keeps the slices that are there, and all members copy the others (`snapshots/resuming.rs`). The hashes of all slices must still add up to that of the step's result.
If a try saved nothing, the next is cut more finely and begins with one put at a time, since puts that share a thin line may all outlast their writers.

That sufficed only on a thin uplink. Where reads shared the line, no joiner lived to load the store's snapshot, while a job without kept steps went on by frozen states.
Those needed a further step as their proof. So a joiner whose download is slow now gets a frozen state of the kept step, which the hash in a committed record proves. The simulator's oracle accepts that proof for kept steps alone.

This is the step that four simulated hosts reached in 300 s from step 19, with a state of 15 GiB, a shared line of 200 MiB/s, every 20th step kept, and the oldest host replaced every 10 s.

| | step |
| --- | --- |
| admission and resuming | 20 |
| frozen states too | 60 |
| no kept steps | 245 |

**Cost.** Each such admission makes the waiting step run again. Without a store, or under a new leader, a snapshot still begins anew.
Donors hold two copies of that frozen state, if `--memory` allows it.

**Overtaking made it slower.** The scenario's kept step was [overtaken](../overtaking-a-kept-step.md) whenever the job's first snapshot had taken longer than a step of 0.1 s, which reading puts back made usual.
No joiner was then admitted, all four members were lost, and a new leader began the snapshot again 12 s later. The job got past the step after about 42 s.
One host saves the first snapshot while the others start, so 1.5 s of its time no longer count as a sign of a slow store. A job that is overtaken for a good reason still pays those seconds if all of its members are lost.

**Not a matter of kept steps.** The first attempt's script also had four hosts without a store, with disks of 1 GiB/s, at that size and rate of losses. That job stands still without `--keep-every` too, since its disks go faster than they take copies, so the case has a script of its own, which is expected to fail. Eight hosts go on either way.

**Test.** Scenario 2502 in tests/attacks, and the scripts with churn in `crates/sim/tests/scripts/owed_steps.rs`.

**A fix that was tried, and taken out.** Commit 458e3c7a admits learners while the next step waits. With a store, it lets the snapshot keep its written slices, and has other members copy those that have lost all holders.
Scenario 2502 passed with it. But both of its own scripts in the simulator failed: one with hosts that live no longer than a snapshot takes, and one at the real size, where the job still stood at the kept step.
It replaced holders within one try, and so lost everything whenever no member was left to take a slice. Resuming in a new try needs no member meanwhile.
