# A Slurm job ends in an outage at its start

**Found by** an independent review of the operator's tools.

**How it showed.** The store was down for over 60 s when a requeued job started. The script exited with 1, and was not requeued.

**Cause.** It gives `instep init --if-missing` once, with the default timeout.

**It is open.** No fix was finished.

**Test.** Scenario 4013 in tests/attacks is expected to fail.
