# An evaluation undid what a step had set in a layer

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, a step set a number of the extra state by a method that passed it to a layer, and then called `job.evaluate`. It trained with the layer's first value, with no error. 0.2.0 was right.
- **Cause.** `LocalTraining.as_the_job` in python/instep/torch/_local_training.py saves and loads the worker's model with the job's numbers. Only the module's own attributes then got the loop's values back.
- **Fix.** So does every number, flag and string of any module that the load has overwritten.
- **Cost.** With extra state, an evaluation reads the attributes of all modules. The time was not measured.
- **What is left.** By reading, a tensor or another object that `set_extra_state` derives from the number keeps the job's value until the loop sets it again. This has no test.
- **Test.** Scenario 4133 in tests/attacks, and `test_an_evaluation_in_a_step_leaves_a_layer_the_number_that_the_step_has_set` in tests/test_torch_extra_state.py.
