# DiLoCo sums in a tensor's own type

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** Over 500 local steps of DiLoCo, a bfloat16 sum gave 2,048 for 3,000, and an int32 sum wrapped around.
- **Cause.** `LocalSums.add` (python/instep/torch/_diloco/local_training.py) widens only means.
- **Fix.** Sums are kept in 64 bits. Those of 16-bit floats are submitted as float32, and those of int32 as int64. An overflow of that is an error.
- **Test.** Scenario 2117.
