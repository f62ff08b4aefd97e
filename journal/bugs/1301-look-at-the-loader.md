# A look at the loader shifted every later batch

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** Up to 224 of 800 items were never trained.
- **Cause.** Every iterator over the sampler added to the one queue of fetched batches.
- **Fix.** Only the iterator that `Sampler.steps` starts may fetch. Another gets a `UsageError`, as it did outside the loop.
- **Test.** Scenario 1301 in tests/attacks.
- **Cost.** Such a program needs a second loader.
