# A stop below the minimum ends no worker

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** The workers of a new job that lacked `--min-workers` waited for their `timeout` after `instep stop`, and failed.

**Cause.** A worker was told of a stop only once it had the job's state, and such a job has none.

**Fix.** They are told that they have missed the end. Saving a first snapshot in spite of the minimum was rejected, since a mended program would then train from the old weights.

**Test.** Scenarios 4003 and 3916 in tests/attacks. A review of the trainers found it too.

**Cost.** They end ten seconds after the stop.
