# A new job whose state is no container counted as one of 0.2.0

Status: fixed.

- **Found by** a reading of the fix of [1812](1812-packing-loses-short-files.md).
- **How it showed.** If `state_dict` returned one array, number or string, a batched `map` lost the ends of short files, with only a warning.
- **Cause.** Only the node of a dict, list or tuple recorded the layout, so `Structure` took every other state for an old one.
- **Fix.** An array's node records it too. A number, a string or `None` is saved in a list of one item, which a load takes it out of. A job of 0.2.0 keeps its bare node, and so its hashes.
- **Cost.** A few bytes in the state.
- **Test.** `test_so_does_one_whose_state_is_no_container` in tests/test_packing.py. Jobs that 0.2.0 had saved with an array and with a number were resumed once, and no test covers that.
