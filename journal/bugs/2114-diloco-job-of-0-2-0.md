# A DiLoCo job of 0.2.0 can't be replayed

- **Found by** an independent review of the clients and connectors.
- **How it showed.** A killed DiLoCo job of 0.2.0, whose `on_apply` freezes a layer and reads `requires_grad`, fails with `StateMismatch`. The scenario needs `INSTEP_LAST_RELEASE`.
- **Cause.** `after_outer_step` (python/instep/torch/_diloco.py) calls `take_flags` in old steps too, which thaws the layer.
- **Fix.** A step of 0.2.0 leaves the flags alone. What its `on_apply` froze or thawed is saved by the first new step. A frozen parameter that the last old step trained counts as thawed. A freeze before the last snapshot left no trace, and 0.2.0 forgets it too.
- **Test.** Scenario 2114.
