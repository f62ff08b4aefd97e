# A coordinator without the store stays ever longer

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** A standby could not use the bucket. Three restarts of the sound coordinator stopped the job for 7, 11 and 19 s, although it ran well in between.
- **Cause.** `Handover::turns` (coordinator/election/leader_change.rs) is not cleared when another leader commits steps. It doubles the turn up to 256 s.
- **Fix.** A coordinator that claims the office begins with the shortest turn if steps have been committed since it was last hindered.
- **Cost.** None is known. Turns still grow while no leader commits.
- **Test.** Scenario 3003.
