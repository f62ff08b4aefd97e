# A new version that drifts outvotes the old members

Status: fixed.

- **Found by** an independent review of the commands that steer a job.
- **How it showed.** Two workers ran under `--save-every`, and three of a required version joined together. Their `apply` differed at every eighth step, and they had replayed none of those. The old workers were judged to have drifted, loaded the new ones' state, and left. The manual said that a version which drifts has no successors.
- **Cause.** Where no saved hash or replay decides, the majority of the members does, and a member on trial has a full vote. Only a job at `--max-workers` keeps those few. A drift in a replayed step keeps the worker out.
- **Fix.** The ledger records who is on trial (`crates/protocol/src/job_state/trial.rs`). The other veterans hash every block between them, no hash is known without theirs, and they outweigh all members on trial. A single one only ties with a majority, since it may have drifted itself.
- **Since then,** [a member on trial has no vote at all](../votes.md), and an old member that returns is not on trial.
- **A wrong first form** ended a trial when its worker was removed. Five workers that had just been outvoted then confirmed their own hash, since their reports came before the old members'. The test showed it with a state of many blocks, and so did an independent review. A trial now lasts until the next step.
- **Test.** `test_a_version_that_drifts_does_not_outvote_the_old_members` in tests/test_rollouts.py, with one block and many, with `flush`, and under `--save-every`. `crates/protocol/src/audit/tests.rs` has the rules.

| option | verdict |
| --- | --- |
| Admit fewer workers on trial than there are other members | A preemption of old members undoes it, and `--min-workers` may need more. |
| Only the leader knows who is on trial, and weighs the hashes | It was built first. Both hashers of a block could still be on trial, two of them could confirm a hash before the others had reported, and a new leader put every successor on trial again. |
| Trials in the ledger | Chosen. The hosts deal the blocks from it, and the leader's own list of successors went away. A fleet of one version has no trials. |
