# A running mean by `copy_` is not saved

Status: fixed.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** A model with a compiled block kept a running mean in its extra state. A job that was run again after step 12 ended with other weights than one that ran through.
- **Cause.** `_LeftByAnEarlierStep.__getattr__` in python/instep/torch/_held_values.py takes the cover off when `copy_` is looked up, which is before its argument reads the old value.
- **Fix.** The covers are removed, so the guard refuses the first change, and names the module and the item. See [the failed attempts](sound-programs-refused-by-new-checks.md).
- **The same mistake elsewhere.** The guard compares about 16 elements of an array, and no hash covers a DiLoCo worker's own model. With only the covers removed, a write to one element of 100 was dropped in silence. That model's guard now compares every element. One comparison for each of the job's steps would be cheaper, but would refuse extra state that is derived from the weights.
- **Cost.** Sound loops that set such a tensor are refused too. Under DiLoCo, each local step reads these arrays four times. One checksum of 1 MiB took 0.4 ms on the CPU.
- **Test.** Scenario 3302 in tests/attacks, and `test_diloco_keeps_a_change_to_one_element_by_on_apply_and_refuses_the_loops` in tests/test_torch_released_programs.py.
