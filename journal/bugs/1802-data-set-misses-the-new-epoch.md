# The data set never saw the new epoch

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** With a loader process every epoch had the data of the first, and without one each epoch's first step was late.
- **Cause.** One iterator served the whole job, and a step's batches were fetched before its hooks.
- **Fix.** They are fetched after the hooks, each epoch has its own iterator, and nothing is fetched beyond the epoch. Draws in the worker's own process are seeded by position too.
- **Test.** Scenario 1802 in tests/attacks.
- **Cost.** Loader processes start in each epoch, as in the stock trainers.
