# A leaving host was held for a handover that could not happen

**How it showed.** Seed 7255 of the full sweep. A job without a store had finished, and faults then destroyed every copy of one slice. A host with a notice had the last copy of another slice, and had not left 24 s later.

**Cause.** No copies are ordered while a piece is missing. But restarted hosts kept trying to load the state, their leases counted as progress, and so the host would have stayed for ten minutes.
Before [one rule](../last-copies.md) replaced the earlier ones, a learner that was known to fetch in vain kept nobody.

**Fix.** Once the job has ended, the downloads show a loss, and there is no reserve and no new snapshot, the host is released. It still stays for 20 s after its notice, and says that its disk must be kept.
A job that has not ended holds the host as before, since the missing disk may return and training goes on only then.

**Test.** Only that seed, which `make test` runs on 13 cores or more. It has no script yet, so a change of timing will hide it.
