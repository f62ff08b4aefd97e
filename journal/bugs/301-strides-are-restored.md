# 301: An array in Fortran order came back in C order

Status: fixed.

**How it showed.** `apply` stored `w[:, kept]`. After a restart NumPy's sums rounded differently, no replay had the
saved hashes, and committed steps could never be reached again. An independent review of `17b4704` found it.

**Cause.** A snapshot had an array's values and not its strides, unless the array shared memory with another.

**Fix.** An array that is not in C order is described as a group of one in the state's description of shared memory, so
its exact strides are hashed, saved and restored. That covers gaps and negative strides, which the order of the axes
alone would not, and PyTorch's tensors. The adapter no longer gives an optimizer's tensor the strides of its parameter.

**Test.** `tests/test_exact_restore.py::test_a_resumed_job_ends_like_a_plain_loop` (`strides`, `torch_strides`) and
`test_an_optimizers_tensor_keeps_strides_that_are_not_the_parameters`, which fail without the fix. Scenario 301 passes.

**Cost.** Strides count as part of the model. A joiner or a resumed program whose arrays begin with other strides than
the job's did, as after a switch to `channels_last`, now gets `StateMismatch`; so does a `load_state_dict` that changes
them. Replacing such an array in silence would leave the program's own references behind. The saved state of a job with
such arrays has changed.

**Review.** An independent review tried `channels_last`, transposed weights under Muon and both Adafactors, and
`weight.data = torch.linalg.qr(...).Q` in an optimizer and in `on_apply`. The last found two new bugs. A module's
`load_state_dict` copies only values, so such a job could never be loaded again. And in a dict, the tensor was replaced
and the program's own was left behind, which gave wrong weights. A load now assigns to `data` too. The tests are the
case `strides_through_data`, and `Retracting` and `test_a_module_gets_the_strides_that_apply_gave_its_weights` in
`tests/test_torch_resumed_state.py`, which fail without that.

A later review resumed states with diagonals, the real and imaginary parts of a complex array, and slices of temporaries, which held. It found bugs with [read-only arrays](read-only-array-is-replaced.md) and with [padding](padding-in-an-array.md).
