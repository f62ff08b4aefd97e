# 350: `advance` on a refused step ended every worker with a buffer that it had not submitted

Status: fixed.

**How it showed.** At each preemption, the healthy workers whose `wait` had raised `Refused` died of a `UsageError` in
`advance`. An independent review of `17b4704` found it.

**Cause.** The check for such buffers excused only a step that this worker had aborted itself.

**Fix.** It also excuses a step whose `wait` has raised `Refused` or `MismatchError`.

**Test.** `tests/test_buffers_and_limits.py::test_a_refused_step_may_be_ended_with_a_buffer_that_was_never_submitted`,
which fails without the fix. Scenario 350 passes.

**Cost.** None.

**Review.** An independent review let the refusal come from `barrier` and from `all_gather`, and ended the step with
`commit` and with `advance`. Both held.
