# A trainer ignored a sampler over `instep.data`

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** With a `SubsetRandomSampler` over `Shards`, the job trained on the items that were held out, and missed others.
- **Cause.** `StepLoader._stock_order` took only the length of any such sampler.
- **Fix.** The data set's own order stands in only for a sampler of its length that repeats no item, or for PyTorch's `RandomSampler` of that length. Any other sampler is asked, as over other data. Asking all would have changed the order of sound jobs of 0.2.0.
- **Cost.** Such a sampler reads the shards in jumps. A job of 0.2.0 that has one [must say that it keeps its old order](4146-upgrade-changed-the-order-of-shards.md).
- **Test.** Scenario 3907 in tests/attacks, and tests/test_trainer_habits.py.
