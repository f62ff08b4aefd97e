# `instep recover` gave up the only history of which anything was left

Status: fixed.

**How it showed.** Seed 1003035844 of `--always kept`, on `b5858eb8`. A job without a store loses every disk, and its ledger goes back to before any host. That [begins a second history](l6-ledger-from-before-the-first-host.md),
which commits a step. `instep recover --accept-data-loss` then went on from step 0, although that step was whole.

**Cause.** Of two histories the command keeps the first. If no state of that was left, it took the other's initial state, and cut its steps off. If the other had replaced its first snapshot, it took nothing at all.

**Fix.** When no state of the chosen history is left, the job goes on from the newest committed step of the other that can be rebuilt (`other_history` in `recovery/salvage.rs`). The report says "after step N of its other history".
The other history is tried last, after reserves and kept steps, since step numbers of two histories can't be compared. For the same reason the forecast still says that every step of the first is lost.

**Limits.** If any state of the first history is left, it is kept, even if the second is longer. `status` says how to keep the second. The bound of `--accept-data-loss` covers the steps of both, by `Loss::kept_of_other`.

**Test.** `the_steps_of_a_second_history_are_kept_when_nothing_is_left_of_the_first` fails without the fix. The seed passes with it.

**Cost.** None on any other path.
