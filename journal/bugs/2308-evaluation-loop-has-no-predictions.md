# `evaluation_loop` returned no predictions

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** An override of `evaluate` failed with a `TypeError`.
- **Cause.** Only the metrics pass through the leader.
- **Fix.** With an override of `evaluate` or `evaluation_loop`, every member evaluates all of the data.
- **Test.** Scenario 2308 in tests/attacks.
- **Cost.** Such an evaluation is not shared out.
