# A spare outlived a finished job

Status: fixed.

**Found by** an independent review of the coordinator.

**How it showed.** A spare whose first loop ends by `break` was never offered a step. Once the members had finished, it waited for its whole `timeout`, and `status` asked for more workers.

**Cause.** Admitting the spare cleared `finished`, although it could take no step alone. And only a deserted job told such a worker of the end.

**Fix.** Joiners start a finished job again only once they are enough for a step. A worker that has seen the job run, has its last state, and can get no step after it was closed, ends as `"stopped"`.

**Test.** Scenario 1202.

**Cost.** None.
