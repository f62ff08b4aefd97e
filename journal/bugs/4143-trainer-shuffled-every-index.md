# The Trainer shuffled every index of `Shards`

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** With its default sampler, each worker took 46 bytes for each item at every start, or 1,377 MB for 30 million. 0.2.0 took 31 MB.
- **Cause.** The fix of 3907 asks a sampler of an unknown type for its order, and Accelerate gives the Trainer a subclass of `RandomSampler`.
- **Fix.** That subclass counts as a `RandomSampler`.
- **Cost.** None.
- **Test.** Scenario 4143 in tests/attacks.
