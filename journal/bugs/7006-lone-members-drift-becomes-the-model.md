# A lone member's drift became the model

Status: limit. It is fixed if a joiner comes while the steps are in the log. The rest is [a limit](../../docs/promises.md#the-limits).

- **Found by** an independent review of suspected losses.
- **How it showed.** One of two hosts left, the other's `apply` went wrong once, and a new host joined 6 s later. Both finished with a weight that was off by 1000, and exited with 0. That was so with a log and under `--save-every`.
- **Cause.** A snapshot of a lone member is proved against that member's own hash, and one replaced the log within seconds. Even a joiner that came in time only failed by itself, and the member went on.
- **Fix.** Those steps stay in the log while the store says that there is room, and a member whose steps a joiner can't replay must replay them itself. [The decision](../drift-of-a-lone-member.md) has the options.
- **Test.** Scenario 7006, the last test of tests/test_lone_drift.py, which follows the hint, and crates/sim/tests/scripts/left_alone.rs.
- **Cost.** A job that is left with one member logs up to 512 MiB or six states, also under `--save-every`, and its next joiner replays that much. A joiner with a wrong program makes a sound lone member replay once.
