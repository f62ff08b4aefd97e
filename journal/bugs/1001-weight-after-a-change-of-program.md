# A loop that sets its weight failed after a change of program

Status: fixed.

- **Found by** an independent review of the PyTorch adapter.
- **How it showed.** After `--adopt-settings`, or with a new part in `extra_state`, every start failed with "the step's weight was set after a submission". The
  Trainer always sets the weight, so none of its jobs could be extended.
- **Cause.** The adapter gathers the change before the loop has the step, and any submission fixed the weight.
- **Fix.** Only a mean fixes the weight, on the worker and on its host (`Op::fixes_weight`).
- **Cost.** None.
- **Test.** Scenarios 1001 and 1003, and `test_gathering_leaves_the_weight_open`.
- **What failed.** Exempting only `Op::Gather` changed nothing, since `all_gather` first sums the lengths.
