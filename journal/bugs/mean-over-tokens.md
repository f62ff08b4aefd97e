# A mean over tokens was weighted by samples

Status: fixed.

**How it showed.** A stock Llama on texts of different lengths got a gradient that was 84% off on three workers, and right on one.

**Cause.** Each worker's loss is a mean over its own tokens, and the average weighted it by its number of samples.

**Fix.** `step.weight` replaces the number of samples ([the design](../weights.md)). The gradient is then within 2.4e-7 of one plain process's.
`examples/transformer` sets it, and leaves padding out of its loss.

**What failed.** The example was also given padded lines to train on, and its test then found a gap of 4.6e-3 in the loss, where 1e-3 is allowed. That training amplifies rounding:
plain PyTorch, with each batch cut into three or four weighted parts, differs from itself by 5e-3 and 1e-2, and by 1e-6 at half the learning rate. At that rate, the padded lines stayed within 1.2e-6 of one plain process through all of the example's faults (one run). The example has its old passages again.

**Test.** `tests/test_weights.py` and `tests/test_weighted_gradients.py`. In the simulator most workers set a weight in every other step, and the oracle checks each mean against them.

**Limit.** Nothing can see that a loop which sets no weight has taken a mean over tokens.

**Review.** An independent review [tried variations](../runs/tested-wrong-models.md) on real processes.
