# An evaluation undid what a step had set in a layer

Status: refused.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, a step set a number of the extra state by a method that passed it to a layer, and then called `job.evaluate`. It trained with the layer's first value, with no error. 0.2.0 was right.
- **Cause.** `LocalTraining.as_the_job` in python/instep/torch/_diloco/local_training.py saves and loads the worker's model with the job's numbers. Only the module's own attributes then got the loop's values back.
- **Fix.** The step is refused, since [the loop may no longer set it](../extra-state-has-one-rule.md). The first fix put back every module's numbers, and missed 4244.
- **Test.** Scenario 4133 in tests/attacks.
