# A new leader misses the idle members' timeout

Status: open.

- **Found by** an independent review of the newest fixes to the core and the operator's tools.
- **How it showed.** Two members have `timeout=20`, and the only one with samples hangs. The coordinator is restarted 7 s later. The idle member gets `Unreachable`, and only the hung one is left.
- **Cause.** `add_outlasting_idle` (failure_detector/lateness.rs) counts from `idle_since`, which is only in the memory of the leader. The roster does not say how much of the `timeout` has passed.
- **Fix.** It is open.
- **Test.** Scenario 3603 in tests/attacks.
