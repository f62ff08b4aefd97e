# 512: `wire_dtype` dropped the imaginary part of a gradient

Status: fixed.

**How it showed.** A model with complex parameters never trained their imaginary parts, and the run exited with 0.
An independent review of `17b4704` found it.

**Cause.** Each gradient was cast to the real type before the library could refuse it.

**Fix.** A complex parameter that is trained raises `UnsupportedType` in `join`, or in the step that thaws it. The hint names
`torch.view_as_real`.

**Test.** `tests/test_torch_saved_state.py::test_a_complex_parameter_is_refused_before_it_is_trained`, which fails without the fix. Scenario
512 passes.

**Cost.** None.

**Review.** An independent review tried a frozen complex parameter with `wire_dtype`, which was accepted, and thawed it
in `on_apply`, which was refused.
