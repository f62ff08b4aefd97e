# An agreed step is given up although a new host has it

**Status:** partly fixed. It remains for a host that needs more than a second to reach the next leader.

**How it showed.** In a sweep, and then in a script. A new host replays a step that is agreed and not committed. The leader and every member's host then restart, and the new host needs half a second to reach the next leader.
That leader has given the step up by then, so the new host's workers load the state again. No committed step is lost, but an agreed step is promised to be given up only when nobody is left to save it.

**Cause.** A starting leader waits for the hosts that the ledger or a commit record names, and a host is named only by the next entry after it arrives. Once all the named ones have answered,
a coordinator that had just started waited for no other (`knows_all` in `coordinator/recovery/agreed.rs`). The oracle excuses this for the first 3.5 s.

**Fix.** It now waits 1 s before it gives a step up, as a coordinator that has run for a while already did. That is enough for a host whose connection was closed, since it dials several times a second.

**What is left.** If the last leader's machine vanishes, a host may take 3.5 s to notice. A coordinator that takes the address within that time waits so long only for named hosts.

**Attempts.** Waiting the whole 3.5 s was tried. It kept the step in both scripts, and 3,000 seeds of each sweep passed, with the oracle's excuse removed wherever the ledger has the step.
Two tests failed that rely on a shorter wait: the unit test `it_waits_for_a_witness_although_the_members_are_back`, and the oracle's script `a_fence_that_is_put_again_is_judged_by_what_its_leader_knew_when_it_made_it`,
which withholds that host's messages without a cut. Neither shows harm, so that fix can be made once they are replaced. It would still miss a step that the ledger has lost too.

**Test.** `an_agreed_step_is_kept_if_a_host_that_no_record_names_has_it` in `crates/sim/tests/scripts/needless_reloads.rs` fails without the fix.
`it_is_kept_if_that_host_needs_three_seconds_to_notice_that_its_leader_has_gone` is expected to fail.

**Cost.** When the coordinator and all hosts restart with an agreed step that nobody has, the term begins up to 1 s later.
