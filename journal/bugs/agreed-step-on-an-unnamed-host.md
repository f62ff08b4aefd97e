# An agreed step is given up although a new host has it

Status: fixed.

**How it showed.** In a sweep, and then in a script. A new host replays a step that is agreed and not committed. The leader and every member's host then restart, and the new host needs half a second to reach the next leader.
That leader has given the step up by then, so the new host's workers load the state again. No committed step is lost, but an agreed step is promised to be given up only when nobody is left to save it.

**Cause.** A starting leader waits for the hosts that the ledger or a commit record names, and a host is named only by the next entry after it arrives. Once all the named ones have answered,
a coordinator that had just started waited for no other (`knows_all` in `coordinator/recovery/agreed.rs`). The oracle excuses this for the first 3.5 s.

**Fix.** A coordinator gives no such step up in its first 3.5 s, which is how long a host may take to notice that the last leader's machine has vanished. It still misses a step that the ledger has lost too.

**Attempts.** A wait of 1 s was enough only for a host whose connection had been closed. The full wait was first dropped because two tests relied on the shorter one. Neither showed harm, and both were replaced.

**Test.** `an_agreed_step_is_kept_if_a_host_that_no_record_names_has_it` in `crates/sim/tests/scripts/needless_reloads.rs` fails without the fix.
`it_is_kept_if_that_host_needs_three_seconds_to_notice_that_its_leader_has_gone` does too.

**Cost.** When the coordinator and all hosts restart with an agreed step that nobody has, the term begins up to 3.5 s later.
