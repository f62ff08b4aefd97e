# A thin line and ordinary preemptions stopped the job

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** With one slow line, each loss aborted the exchange before it could end. Nothing was committed for 84 s, the host was never named, and `status` had no warning.
- **Cause.** Waits for the network were counted for each attempt, and a survey and a removal each needed an agreed step.
- **Fix.** See [the decision](../thin-lines.md#when-no-step-ends). A step counts its waits over all its attempts. Once it is overdue the lines are surveyed, and a thin one is removed at once. If no line is to blame, `status` gives the gap between losses and the exchange's time.
- **Test.** Scenario 6602, and two scripts in crates/sim/tests/scripts/thin_lines.rs.
- **Cost.** A step that waits for 5 s, and three times as long as the last, pays for a survey. That includes a job's first step, if its exchange is that long. A removal in mid-step repeats the exchange without the thin line.
