# 214: With all hosts gone, `export`, `stop` and `store` failed

Status: fixed.

**How it showed.** A job with a store lost all its hosts while steps were agreed and not committed. The next leader waited for a
host without limit, and refused every command or kept it waiting. An independent review of `17b4704` found it.

**Cause.** A starting leader waits for a host that may hold agreed steps, so that it doesn't give them up. Nothing ended that
wait.

**Fix.** `export` is answered from the store's record, and changes nothing. `stop`, `resize`, `evict`, `store` and `recover` end
the wait. The term then begins with the agreed steps, as a running leader would have kept them, so hosts that return still save
them and nobody reloads. Only a step that a member ended with `commit`, and those after it, are dropped. No timer ends the wait.

**Test.** `crates/sim/tests/scripts/without_hosts.rs`, whose scripts fail without the fix. Scenario 214 passes.

**Cost.** None.

**Review.** An independent review tried, in the simulator, `stop` without hosts beside a standby, 40 s in which the office could change hands, and the hosts' return.
The job stayed stopped, and took no step.
