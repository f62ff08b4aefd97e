# DiLoCo with flat gradients trains nothing

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** Under DiLoCo, an optimizer whose gradients are views of one buffer (as in 1608) trained nothing, and the job finished with 0.
- **Cause.** `check_gradients_are_not_held` is not called for the inner optimizer (python/instep/torch/_diloco/local_training.py).
- **Fix.** The inner optimizer gets the plain loop's check at `join`.
- **Test.** Scenario 2120.
