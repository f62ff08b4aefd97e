# 510: A skipped step dropped a mask that the loop had set in it

Status: fixed.

**How it showed.** The `GradScaler` overflowed in the step in which the loop set a mask, and the job trained without the mask for good.
An independent review of `17b4704` found it.

**Cause.** A step with a gradient that is not finite dropped every change to a buffer.

**Fix.** It now drops only the statistics of normalisation, and buffers that hold NaN or plus infinity. While there, a complex buffer turned
out to be sent as integers. It is now averaged as pairs of real numbers.

**Test.** `test_a_skipped_step_keeps_a_mask_that_the_loop_has_set_and_drops_what_has_overflowed` and
`test_a_complex_buffer_keeps_both_of_its_parts` in `tests/test_torch_saved_state.py`, which fail without the fix. Scenario 510 passes.

**Cost.** None.

**Review.** An independent review found a new bug: a baseline, or the minimum of a quantization observer, that had
overflowed to minus infinity was kept. With the baseline, the next step was skipped too. A buffer that holds nothing but
minus infinity is now dropped, and `test_a_baseline_that_overflows_to_minus_infinity_does_not_spoil_later_steps` fails
without that. One in which only some elements have overflowed so looks like a mask, and is kept, as in plain PyTorch.
