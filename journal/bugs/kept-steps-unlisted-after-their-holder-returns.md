# Status leaves kept steps out for a second after their holder has returned

Status: fixed. It cost no step, and a warning named the steps meanwhile.

- **How it shows.** A job moves from the disks to a store, and a host with the only copy of some slices of kept steps is restarted. `instep status` leaves those steps out while that host is away, as it should. It goes on doing so for about a second after the host is back, which breaks D108.
  [The check of the promises](../runs/promises.md#the-runs-for-030) met it once.
- **Cause.** `KeptScrub::is_on_its_way` was false for a slice that had had no holder, until a copy of it had succeeded. The next try comes 1 s later.
- **Fix.** It already asks whether every holder that it needs is heard, so now only a fetch that has failed counts against a slice. That changes only `status`, its warning and the log.
- **Test.** `status_lists_the_kept_steps_of_a_move_as_soon_as_their_holders_are_back` in crates/sim/tests/scripts/kept_steps.rs fails without the fix.
