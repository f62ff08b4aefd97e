# Status leaves kept steps out for a second after their holder has returned

Status: open. It costs no step, and a warning names the steps meanwhile.

- **How it shows.** A job moves from the disks to a store, and a host with the only copy of some slices of kept steps is restarted. `instep status` leaves those steps out while that host is away, as it should. It goes on doing so for about a second after the host is back, which breaks D108.
  [The check of the promises](../runs/promises.md#the-runs-for-030) met it once.
- **Cause.** This is from reading the code and the run's times, and was not reproduced. `KeptScrub::is_on_its_way` is false for a slice that has had no holder, until a copy of it has succeeded. The next try comes 1 s later.
- **Fix.** None is in place. `is_on_its_way` could ask whether a holder is heard now, as `may_any_come` does.
- **Test.** It has none. The job `kept_steps_move` shows it only if a kill comes at that moment.
