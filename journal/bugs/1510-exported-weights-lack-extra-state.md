# `export --weights` dropped an `_extra_state` in silence

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** The export succeeded without a word, and `load_state_dict` refused the file for a missing key.

**Cause.** Safetensors holds only tensors, and any other `_extra_state` was skipped.

**Fix.** The command names each entry that it leaves out, and says how to load the file and where those values are. The format can't hold them.

**Test.** Scenario 1510.

**Cost.** None.
