# An agreed step is given up although a new host has it

**Status:** open. A fix is left to try.

**How it showed.** In a sweep, and then in a script. A new host replays a step that is agreed and not committed. The leader and every member's host then restart, and the new host needs half a second to reach the next leader.
That leader has given the step up by then, so the new host's workers load the state again. No committed step is lost, but an agreed step is promised to be given up only when nobody is left to save it.

**Cause.** A starting leader waits for the hosts that the ledger or a commit record names, and a host is named only by the next entry after it arrives. Once all the named ones have answered,
a coordinator that has just started waits for no other (`knows_all` in `coordinator/recovery/agreed.rs`). The oracle excuses this for the first 3.5 s.

**Attempts.** None. The leader could wait 3.5 s for hosts to dial whenever it would give a step up. Every restart of a whole fleet with an unsaved step would then take that much longer, to save at most one window of steps.

**Test.** `an_agreed_step_is_kept_if_a_host_that_no_record_names_has_it` in `crates/sim/tests/scripts/needless_reloads.rs`, which is expected to fail. In the script after it the host connects at once, and the step is kept.

**Cost.** None.
