# 322: `flush` returned `True` for a state that was never loaded

Status: fixed.

**How it showed.** A resumed job's host got its preemption notice while the program was starting, or a host arrived after the others had
finished and left. `join` returned without a state, `flush` returned `True`, and the program published its untrained model.
An independent review of `17b4704` found it.

**Cause.** A worker that has applied nothing has no commit to wait for, and `flush` asked nothing else.

**Fix.** `flush` returns `False` until a state of the job's has been loaded. `join` warns whenever it returns without one.

**Test.** `a_flush_does_not_vouch_for_a_state_that_was_never_loaded` in `crates/protocol/src/worker/tests/ending.rs`, which fails without the fix.
Scenario 322 passes.

**Cost.** None.

**Review.** An independent review sent a notice, and `instep stop`, to a resumed worker before its loop and in the middle of its replay. After the
stop it had the newest step. After the notice its loop ended as `"preempted"` with the committed state of an earlier step, and `flush` returned
`True`. That is what `flush` promises, so it was left; `docs/api.md` now says that `True` doesn't mean that the state is the newest.
