# A mean over tokens was weighted by samples

**Status:** fixed.

**How it showed.** A stock Llama on texts of different lengths got a gradient that was 84% off on three workers, and right on one.

**Cause.** Each worker's loss is a mean over its own tokens, and the average weighted it by its number of samples.

**Fix.** `step.weight` replaces the number of samples ([the design](../weights.md)). The gradient is then within 2.4e-7 of one plain process's.
`examples/transformer` now trains on padded lines, and sets it.

**Test.** `tests/test_weights.py` and `tests/test_weighted_gradients.py`. In the simulator most workers set a weight in every other step, and the oracle checks each mean against them.

**Limit.** Nothing can see that a loop which sets no weight has taken a mean over tokens.
