# A Slurm job ends in an outage at its start

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** The store was down for over 60 s when a requeued job started. The script exited with 1, and was not requeued.

**Cause.** It gives `instep init --if-missing` once, with the default timeout.

**Fix.** After a requeue, `init` waits for as long as the store is down. It runs in the background, so the warning of the time limit still requeues the job, and SIGTERM or the coordinator's death still ends the script. A first start keeps the 60 s, so that a wrong store is reported.

**Test.** Scenario 4013 in tests/attacks.

**Cost.** A requeued job holds its nodes during the outage, as one that trains does.
