# A load guessed each tensor's device

Status: fixed.

- **Found by** an independent review, on the simulated device.
- **How it showed.** A model on two devices (1603), or a tensor that `extra_state` made late (1604), could never resume. A fused optimizer could not move to
  another kind of machine (1605).
- **Cause.** A load chose between the host and one device by a tensor's shape, or by one flag. That flag was hashed, and differed between kinds of machine.
- **Fix.** On an accelerator, each step records every such tensor's place, as the host or the number of a parameter (`torch/_devices/placement.py`). Without a record,
  moments and fused counts go with their parameter. A loaded flag is encoded as it was saved until the next step.
- **Cost.** One walk over those tensors in each step on an accelerator, which was not timed. Workers with and without an accelerator can't share a job. The core
  API without the adapter still guesses.
- **Test.** `tests/test_torch_devices.py`.
