# 205: `resize`, `evict` and `stop` failed at once during a takeover

**Status:** fixed.

**How it showed.** A command that was given just as the leader died found its successor still reading the store, and exited with 1
within a second.

**Cause.** A starting leader answered `Refused`.

**Fix.** It answers `Waiting`, and the command asks again until its `--timeout`. `export` asks again for 10 s.

**Test.** `a_leader_that_is_reading_the_store_refuses_no_command` in `crates/sim/tests/scripts/without_hosts.rs`, which fails
without the fix. Scenario 205 passes.

**Cost.** A command to a leader that can't begin its term now fails after its `--timeout`, and not at once.
