# DiLoCo fails on supported models

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With `local_steps`, a sparse embedding crashes (new since 0.2.0), as does a pruned layer, and compiled blocks with an `on_apply` are refused.
- **Cause.** Local steps (python/instep/torch/_diloco/local_training.py) keep gradients sparse, the outer model is a `deepcopy`, and only the view from `plain_model` is `local`.
- **Fix.** Gradients are made dense, results of the graph are detached for the copy, and all of the program's modules and tensors are `local`.
- **Test.** Scenario 2107.
