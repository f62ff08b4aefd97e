# The old program outlived `instep stop`

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A worker that was aside or paused during a stop and its resume came back, and trained beside the new program for the rest of the job.
- **Cause.** A stop was a level that only members had to see.
- **Fix.** A host remembers the count of stops at which it first heard of the job. Once a later stop has been lifted, its workers leave as evicted ones do, and so do those that are still starting. Their outcome is `preempted` and not `stopped`, since they lack the state of the stop. Having `resume` wait for them was dropped, since a host that is paused can't be told from one that is gone.
- **Test.** Scenario 7401, and a script in crates/sim/tests/scripts/steering.rs.
- **Cost.** Such a host exits with 0, and must be started again like the others.
