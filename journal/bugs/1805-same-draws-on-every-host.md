# Loader processes drew the same numbers on every host

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** 144 items got 48 different random numbers.
- **Cause.** Stock loaders seed their processes by rank, and a worker's rank is 0 or 1.
- **Fix.** In a loader's process, the global generators are seeded for each batch from the seed and the batch's position.
- **Test.** Scenario 1805 in tests/attacks.
- **Cost.** A resumed job draws other augmentations than before. Its order is the same.
