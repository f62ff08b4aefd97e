# 501: A restart hid the error for a loop that changed the state

**Status:** partly fixed. The host that has the error stops. A worker on another host that never ran that part of the loop, such
as a spare, can still go on without the change, and so can a run that is started again by hand.
`test_a_spare_on_another_host_does_not_go_on_without_the_change` shows that, and is expected to fail. Closing it takes an entry in
the ledger that stops the whole job, which has not been tried.

**How it showed.** A loop lowered the learning rate after `advance`, and got its `UsageError`. The worker was restarted, trained
on without the change, and the run exited with 0.

**Cause.** The launcher saw only an exit status, and treated this failure like any other.

**Fix.** Every such error is made by `changed_state` in `python/instep/_errors.py`, or calls
`instep_worker::status::note_changed_state`. That sets a flag in a page that the worker shares with the launcher, and the next
step that is offered clears it. A worker that fails with the flag set is not restarted. A spare or a late joiner would also go on
without the change, so the host offers no new member for 10 s after that worker has dropped out, and all its workers leave once
the process has failed. `instep run` exits with 3, which the systemd unit in docs/fleet.md does not restart.

**Test.** `tests/test_launcher.py::test_a_worker_whose_loop_changed_the_state_is_not_replaced` and
`test_a_spare_does_not_go_on_without_the_change`, which fail without the fix. Scenario 501 passes.

**Cost.** After this one error a worker is not restarted, and its host leaves the job. The agent hands each worker a third file
when it attaches.
