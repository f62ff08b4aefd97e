# The way out of a log that can't be replayed led nowhere

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** With hosts under `--attach`, as the manual says, `instep recover --accept-data-loss` said that the job goes on, and gave nothing up. The replays then failed again.

**Cause.** Such a host reported the workers of `--workers` as starting, so the leader kept the steps for them to replay.

**Fix.** A host that launches no workers reports only those that have attached.

**Test.** Scenario 1511.

**Cost.** None.
