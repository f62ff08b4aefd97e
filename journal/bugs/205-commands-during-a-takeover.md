# 205: `resize`, `evict` and `stop` failed at once during a takeover

Status: fixed.

**How it showed.** A command that was given just as the leader died found its successor still reading the store, and exited with 1
within a second. An independent review of `17b4704` found it.

**Cause.** A starting leader answered `Refused`.

**Fix.** It answers `Waiting`, and the command asks again until its `--timeout`. `export` asks again for 10 s.

**Test.** `a_leader_that_is_reading_the_store_refuses_no_command` in `crates/sim/tests/scripts/without_hosts.rs`, which fails
without the fix. Scenario 205 passes.

**Cost.** A command to a leader that can't begin its term now fails after its `--timeout`, and not at once.

**Review.** An independent review gave `stop --timeout 60` while the only coordinator was down. After 1 s of that it succeeded, but with 7 s it had
failed after 5 s. With `--join` and `--timeout`, a command now waits that long for a leader
(`test_a_command_with_a_timeout_waits_for_a_coordinator_that_is_down`, which fails without that). It also no longer says that nothing has been changed
if its last question went unanswered.

**A second review** read that change, and found no fault. With `--join` and `--timeout`, a wrong address is now reported only after that time, as documented.
