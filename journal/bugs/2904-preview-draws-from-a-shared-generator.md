# The preview of the first epoch drew from a shared generator

Status: fixed.

- **Found by** an independent review of the fix of [2312](2312-first-epoch-is-drawn-before-its-hooks.md).
- **How it showed.** A sampler draws from a generator in a global variable or in its data set. Each epoch got the next one's order. 0.2.0 did not do that, so an upgraded job changed its order, perhaps inside an epoch.
- **Cause.** The copy of the sampler that draws the preview shares that generator.
- **Fix.** [There is no preview.](../trainers-samplers.md)
- **What failed.** The generators that the copy shared were put back after the preview. Other state, such as a counter in the data set, still ran one epoch ahead.
- **Test.** Scenario 2904 in tests/attacks, and tests/test_trainer_samplers.py.
