# Restarts lift the stop of a job without a store

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** After a stop, two of three coordinators were restarted in turn while the third ran on. The hosts came back, and trained on.
- **Cause.** With the hosts gone no successor gets its quorum, and `follow` (coordinator/reading.rs) sets `has_seen_stop` only while the job is not `recovering`. The coordinator that has seen the stop makes way, since it is hindered.
- **Fix.** A claim of the office says whether its author has seen the stop in force. A standby learns of the stop from such a leader, even while that one recovers.
- **Cost.** One saved field in a claim, and one in a checkpoint.
- **Test.** Scenario 3001.
