# A leaving host was held for a handover that could not happen

Status: fixed.

**How it showed.** Seed 7255 of the full sweep. A job without a store had finished, and faults then destroyed every copy of one slice. A host with a notice had the last copy of another slice, and had not left 24 s later.

**Cause.** No copies are ordered while a piece is missing. But restarted hosts kept trying to load the state, their leases counted as progress, and so the host would have stayed for ten minutes.
Before [one rule](../last-copies.md) replaced the earlier ones, a learner that was known to fetch in vain kept nobody.

**Fix.** Once the job has ended, the downloads show a loss, and there is no reserve and no new snapshot, the host is released. It still stays for 20 s after its notice, and says that its disk must be kept.
A job that has not ended holds the host as before, since the missing disk may return and training goes on only then.

**Test.** Only that seed, which `make test` runs on 13 cores or more. It has no script yet, so a change of timing will hide it.

## The same with a disk that is here
**How it showed.** Seed 1998 with `--faults StoreBack,AcceptLoss,DiskLoss,KillMachine,KillWorker,StoreDamage`. The commit record named a disk that was present, and that had come back old.

**Cause.** The fix above also demanded that the record show a piece to be missing. By the record none was, so that disk's host was held while the others fetched in vain.

**Fix.** The hosts' answers are enough, if the piece that they all lack is one that the newest record needs. Dropping the condition altogether would let a late report about a replaced snapshot end a sound handover.

**Test.** `a_host_does_not_stay_to_hand_over_a_finished_jobs_snapshot_that_its_disk_has_lost`, which fails without the fix.
Seed 82001034 of `--always frozen-states` was reported with the same symptom. It passes on `f71d7741`, which lists it, and on `9261a096`, so that it had this cause is not shown.
