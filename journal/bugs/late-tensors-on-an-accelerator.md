# A tensor that `apply` had added was restored on the CPU

Status: fixed. It is fixed by reading, and **not tried on an accelerator**.

**How it showed.** Only by reading. With the model on an accelerator, a joiner's first `apply` would have mixed devices
and failed. An independent review of `17b4704` found it.

**Cause.** A new tensor took the device of the old value in its place, and a late one has none.

**Fix.** It goes to the accelerator of the state's other tensors, if they use only one. Tensors without an axis and
those of type uint8 stay in host memory, as PyTorch's step counts and generators' states do. The device is not saved,
since it would be hashed, and a job could then never move to other hardware. A state on several accelerators, or with
large late tensors that belong on the CPU, needs a `load_state_dict` that moves them. Nothing in `_restore.py` refuses
an LSTM after `flatten_parameters`: its weights don't overlap, and are refilled in place.

**Test.** `tests/test_exact_restore.py::test_a_late_tensor_goes_to_the_device_of_the_others`, with PyTorch's `meta`
device in place of an accelerator. It fails without the fix.

**Cost.** None.
