# A takeover makes the other idle members time out

Status: fixed.

- **Found by** an independent review of the newest fixes to the core and the operator's tools.
- **How it showed.** Three workers have one sample a step and `timeout=20`, and a first batch takes 17 s. There is no fault. The leader removes the compiling member after 15 s, and one of the idle two then gets `Unreachable`. With `--patience 19` all finish. 0.2.0 fails too, for the cause of 1108.
- **Cause.** `add_outlasting_idle` (failure_detector/lateness.rs) leaves the successor at most 5 s. The takeover is no progress to `TimeWaited` (worker/timeout.rs), so members that stay idle go on counting.
- **Fix.** The leader reports a takeover as progress, so the successor has a whole `timeout`. Each removal in a step doubles the wait before the next, so a step that hangs for everyone still ends in an error.
- **Cost.** That error comes later, by the time until the last takeover. The compiling member is still removed, and its work is done again.
- **Test.** Scenario 3602 in tests/attacks.
