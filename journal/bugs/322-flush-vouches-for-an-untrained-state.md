# 322: `flush` returned `True` for a state that was never loaded

**Status:** fixed.

**How it showed.** A resumed job's host got its preemption notice while the program was starting, or a host arrived after the others had
finished and left. `join` returned without a state, `flush` returned `True`, and the program published its untrained model.

**Cause.** A worker that has applied nothing has no commit to wait for, and `flush` asked nothing else.

**Fix.** `flush` returns `False` until a state of the job's has been loaded. `join` warns whenever it returns without one.

**Test.** `a_flush_does_not_vouch_for_a_state_that_was_never_loaded` in `crates/protocol/src/worker/tests/ending.rs`, which fails without the fix.
Scenario 322 passes.

**Cost.** None.
