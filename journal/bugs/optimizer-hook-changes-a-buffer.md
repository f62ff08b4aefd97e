# A buffer that an optimizer or its hook changed was put back

Status: fixed.

**How it showed.** A mixture of experts counted each expert's load in one buffer, and a hook of `register_step_pre_hook` moved a bias in another, to balance the load.
The bias never moved, and nothing said so. No fault was needed. Who found it was not recorded.

**Cause.** `apply` ran the optimizer first, and then overwrote the model's buffers with the step's averages. The hook also saw the buffers of the step before.
A scheduler's change, as to a pruning mask, was lost at the next reset.

**Fix.** The step's buffers are applied before the optimizers run, and what they, their hooks and the schedulers change is kept.

**Test.** `tests/test_torch_habits.py::test_a_hook_of_the_optimizer_may_read_and_change_buffers`, which fails without the fix.

**Cost.** One more copy of the buffers in each step. Such a change must now be the same on every worker, as one to a parameter must.

**Review.** An independent review compared BatchNorm, both forms of spectral normalisation, a quantisation observer and a hook that averages buffers with a plain loop, across two members, a restart and a replay.
All bits were the same (`tests/test_torch_common_optimizers.py`). But a hook that printed a spectrally normalised weight on one worker now ended the job with `StateMismatch`, since reading that weight moves its singular vectors.
Those are now carried over to that worker's next step, as after an evaluation, so a restart just there may drop the move. `test_a_hook_may_report_a_spectrally_normalised_weight_on_one_worker` fails without that.
A second review found that any buffer with the name `_v` was taken for such a vector, so a hook's change to a velocity of that name was lost in a restart. Its module must now be spectrally normalised.
`test_a_hooks_change_is_saved_although_the_buffer_is_named_like_a_singular_vector` fails without that.
That check made `join` raise for a TorchScript model with BatchNorm, and the check of the model's structure did so for any TorchScript model. `test_a_scripted_model_may_have_batch_norm` fails without either fix.
A third independent review found that a TorchScript model still failed if its `forward` replaced a buffer, since putting the buffer back called `get_submodule`, which such a model lacks.
`test_a_scripted_model_may_replace_a_buffer` fails without the fix.
