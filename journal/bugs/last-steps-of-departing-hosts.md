# The last agreed steps are lost when every worker fails

Status: fixed.

- **Found by** one failure in CI of `test_an_error_for_skipped_steps_outlives_every_process`. The first run's error named `--mended 133`. The second run went on after step 132, and its error named 134.
- **Trace.** Step 133 was agreed and applied, but never committed, so no receipt was broken. The host had exited only after 10 s. That happened in 4 of about 130 further runs, and in every run with a `flush` just before the error. `instep status` then waited for "a snapshot, since part of the log has no reachable copy".
- **Cause.** Without a store, steps are committed only on top of pieces that some host keeps, and a host that had said goodbye did not count. Segments begin 100 ms apart, and a host says goodbye about 50 ms after its workers fail. If the goodbye came first, the last segment was written and then held back for a snapshot that no worker was left to save. The saved error belongs to the last agreed step, so it was lost with that step. The fault was not one of gradients: any end of all workers could cost the last steps.
- **Rule.** Once no member is left, the copies of departing hosts count for the commit of steps that are agreed already (`Counting::LeftBehind`). Those disks are what is left of the job, and their hosts are told to keep them. New copies and witnesses counted such hosts before.
- **Other options.** A hint that names the committed step would keep the loss and the wait. Counting these copies for every question would also change when a snapshot is copied to a new host.
- **Tests.** `the_last_hosts_commit_the_agreed_steps_after_their_workers_have_died` in crates/sim/tests/scripts/notice.rs, and `test_the_step_that_the_error_names_is_committed_although_no_worker_is_left` in tests/test_non_finite.py.
