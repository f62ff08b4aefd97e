# A DiLoCo job of 0.2.0 can't be replayed

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** A killed DiLoCo job of 0.2.0, whose `on_apply` freezes a layer and reads `requires_grad`, fails with `StateMismatch`. The scenario needs `INSTEP_LAST_RELEASE`.
- **Cause.** `after_outer_step` (python/instep/torch/_diloco/job.py) calls `take_flags` in old steps too, which thaws the layer.
- **Fix.** A step of 0.2.0 leaves the flags alone. What its `on_apply` froze or thawed is saved by the first new step. A freeze before the last snapshot left no trace, so the job [asks for `frozen=`](../extra-state-has-one-rule.md#what-diloco-had-frozen).
- **Test.** Scenario 2114.
