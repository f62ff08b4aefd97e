# The first step after an upgrade lost a set's place

Status: fixed.

- **Found by** an independent test of [the plan of the data](../data-plan.md), before its release.
- **How it showed.** A second set that went into a mix in that step jumped 160 items ahead (7501). A sampler that had followed a mix of its set jumped to where the mix would stand, and 264 items came twice (7505).
- **Cause.** The conversion took the new mix's count from position 0 for the job's place. And it believed that a mix was still dealing, which 0.3.0 records for as long as a process lives that has read it.
- **Fix.** A bare set converts with its own positions, whatever the program now has around it. If the job has read several sets, that place is unknown, so the mix must wait one step. A sampler that had the last step, or a set with `begins_at`, comes before any mix.
- **Test.** Scenarios 7501 and 7505 in tests/attacks.
- **Cost.** One more upgrade step, for a job with several bare sets that adds a mix at once.
