# Master weights undo a DiLoCo job

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With an inner optimizer that keeps master weights, the first step after a restart threw all training away.
- **Cause.** `LocalTraining.reset` (python/instep/torch/_diloco/local_training.py) loads only the model, which the optimizer then overwrites.
- **Fix.** `MasterWeights` gives the job's weights to every tensor in reach of the optimizer or its hooks that a step has written and that has a parameter's values, flat ones included. A new process can't yet tell its master weights from a fixed anchor, so it takes one step, sees the parameter fall back on the copy, and takes that step again.
- **Cost.** That repeated step, and a search in each of the job's steps unless the optimizer is a stock one without hooks. A copy that is padded or quantized is not found.
- **Rejected by reasoning.** Moving every tensor that equals the weights at `join` would move the anchor of L2-SP, and moments of zero beside weights of zero. Refusing a step that lands near the old weights would refuse plain SGD with five local steps and an outer rate of 0.8.
- **Test.** Scenario 2102, and `tests/test_diloco_local_steps.py`.
