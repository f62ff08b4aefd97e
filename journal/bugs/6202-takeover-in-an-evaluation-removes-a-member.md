# A takeover during an evaluation removed a member

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** The coordinator was restarted during shares of 66 s and 69 s, and a healthy member was then removed as late.
- **Cause.** The new leader dropped the first result for its old ticket, and got it again at once. So it took shares for quick, and dealt the other one again. That worker was still computing it when the steps went on.
- **Fix.** The state's hash has replaced the ticket, so the result counts. A worker whose overdue share the first holder finishes after all stays excused while it computes.
- **Test.** `a_new_leader_takes_no_long_share_for_overdue` in crates/sim/tests/scripts/evaluation.rs, and scenario 6202.
- **Cost.** In that case the steps wait for the second computation.
