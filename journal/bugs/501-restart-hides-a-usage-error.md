# 501: A restart hid the error for a loop that changed the state

**Status:** partly fixed. Every worker that is in the job at the time gets the error, or leaves. One that joins afterwards can still
go on without the change, since it can't be told from one with a mended program.
`test_a_spare_on_another_host_does_not_go_on_without_the_change` shows that with a late joiner, and is expected to fail.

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

**Review.** An independent review tried a parent that spawns two workers, and found that the error was hidden unless the newer one
had it. It now counts in any worker of a launch (`tests/test_launcher_endings.py`). It also closed the case of a spare on another
host, for the adapter's guard and for the hashes: a host's roster says that a member of the newest step has dropped out with this
error, and once no member of that step is left, the leader gives the error to the workers of every other host
(`coordinator/changed_state.rs`). If one is left and takes the next step, the job goes on. The first test of
`tests/test_changed_state_spares.py` failed before. The roster has a new field. A job whose only member has its memory damaged
between two steps now ends with this error, where a spare on another host used to take over. Stopping the job in the ledger would
also keep later hosts out, but a mended program could then not be run without restarting the coordinators.

A second review found on real processes that a spare on the member's own host still went on without the change if the member took
more than 10 s to exit, or caught the error and exited with 0, so the leader now tells that host too
(`test_a_spare_on_the_same_host_gets_the_error_although_the_member_is_slow_to_exit`, which failed before).

**Also open.** If only one member has made the change, and every sound one leaves the membership before the next step is agreed,
all workers get the error, although the job could have gone on. No committed step is lost. The leader can't tell this from a change
that all have made, since the others never took the hash that would show it.
`test_a_change_that_only_one_member_has_made_does_not_stop_another_that_steps_aside` is expected to fail.
