# DiLoCo lacks the checks of gradients

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With `local_steps`, a `zero_grad` before `advance` trained nothing, and a GAN that does not freeze mixed its losses. Both finished with 0.
- **Cause.** `LocalTraining.step` (python/instep/torch/_diloco/local_training.py) has none of the checks of `Gradients` and `Passes`.
- **Fix.** Local steps use the plain loop's `Trained`, `Gradients`, `Loop`, `Guard`, `Buffers` and `Leftovers`. Edits of a gradient stay allowed, since a worker's own is the one that is applied.
- **Cost.** Each local step pays for the plain step's checks, which include a checksum of its gradients.
- **Test.** Scenario 2103, and `tests/test_diloco_local_steps.py`.
