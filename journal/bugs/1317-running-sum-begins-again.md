# A running sum of the weights, or an average of one layer, began again

Status: fixed.

- **Found by** an independent review of the PyTorch adapter.
- **How it showed.** A resumed job finished with an average of only its second run's steps. An average of a small or deep part of the model was missed too, and
  a slow one needed about ten steps to be found.
- **Cause.** The search knew only moves towards a parameter, and watched at most four parameters. It took a slow average's first moves for those of an older
  copy.
- **Fix.** A tensor also counts if it is a multiple of its old value plus one of the weights. In its first 16 steps, a process compares each unsaved tensor with
  the parameter that it is most like. A move far shorter than the weights' own is no copy's.
- **Cost.** Those 16 steps sample every parameter that has a tensor of its shape beside it. The time was not measured. A NumPy array that only a local variable
  holds is still missed.
- **Test.** Scenario 1317, and the last three tests of `tests/test_torch_averages.py`.
- **What failed.** Refusing every changing tensor of a parameter's shape was ruled out by reading. It would refuse batches, teachers and copies of the best
  weights, which the tests require to work.
