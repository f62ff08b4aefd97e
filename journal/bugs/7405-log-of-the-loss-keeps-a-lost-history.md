# After a restore, the log of the loss kept the lost history

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** Steps that the job had taken again kept the lost run's values.
- **Cause.** Only a higher epoch showed that the job had gone back, and a restored job's epochs repeat.
- **Fix.** A new leader cuts its log back to the job's step, and a standby to the leader's whenever it asks. A standby that is away until the job has passed its last line keeps the old values.
- **Test.** Scenario 7405.
- **Cost.** None.
