# After a failed move, the job's advice gave up steps that the old store had

Status: fixed.

- **Found by** an independent test of the operator's tools.
- **How it showed.** The hosts were lost with their disks during `instep store --none`, after the closing record. `instep status` pointed to `instep recover`, which offered only the beginning, although the old store had all 45 steps. `instep store` with the old URL timed out, and its dry run said that the data could be reached where it was.
- **Cause.** A running leader handed that command to recovery only if its own store was lost, which a job without one never is. The dry run called every such job safe.
- **Fix.** It also does so if the job has left a store, no member has the state, and the new place, a store or the disks, has none. `instep status` and `instep recover` then name that way back. A dry run without a store is refused if the hosts that are here lack the data.
- **Test.** Scenario 7403, and `the_old_store_takes_back_a_job_whose_hosts_are_lost_before_the_new_place_has_its_state` in crates/sim/tests/scripts/leaving_a_store.rs, which follows the hint, from no store and from a new one.
- **Cost.** None. The way back takes `--accept-data-loss`, since the lost hosts may have committed more.
