# A new version that drifts outvotes the old members

Status: open.

- **Found by** an independent review of the commands that steer a job.
- **How it showed.** Two workers ran under `--save-every`, and three of a required version joined together. Their `apply` differed at every eighth step, and they had replayed none of those. The old workers were judged to have drifted, loaded the new ones' state, and left. The manual said that a version which drifts has no successors.
- **Cause.** Where no saved hash or replay decides, the majority of the members does, and a member on trial has a full vote. Only a job at `--max-workers` keeps those few. A mismatch of tensors is not affected, since veterans outweigh newcomers there, and a drift in a replayed step keeps the worker out.
- **Fix.** None yet. While members of another version are left, the leader could admit fewer workers on trial than it has other members. That would slow a job's return after a mass preemption, and wants the simulator's sweeps. The manual now says to start fewer at a time.
- **Test.** `test_a_version_that_drifts_does_not_outvote_the_old_members` in tests/test_rollouts.py is expected to fail.
