# The preview of the first epoch drew from a shared generator

- **Found by** an independent review of the fix of [2312](2312-first-epoch-is-drawn-before-its-hooks.md).
- **How it showed.** A sampler draws from a generator in a global variable or in its data set. Each epoch got the next one's order. 0.2.0 did not do that, so an upgraded job changed its order, perhaps inside an epoch.
- **Cause.** The copy of the sampler that draws the preview shares that generator.
- **Fix.** The generators in the data set, the model, and the sampler's class, module and closures are put back after the preview.
- **Other options.** A forked process would keep all state apart, but a fork may fail or hang on one worker only, which would then have another order. Putting lists and numbers back would spoil a cache that the first draw fills.
- **Test.** Scenario 2904 in tests/attacks. It also shows that a job of 0.2.0 whose batches are no longer split goes on with the same weights.
- **Cost.** None. Other state that a sampler keeps outside itself, such as a counter in its data set, still runs one epoch ahead.
