# An endless sampler is drawn to its end

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A job ends by `max_steps`, and has `RandomSampler(replacement=True, num_samples=10**10)` over `Shards`. Each worker drew all of that twice before it joined. 0.2.0 ignored the sampler, and started at once.
- **Cause.** Since the fix of 3907, `StepLoader` asks such a sampler for a whole epoch, as it does over other data.
- **Fix.** For PyTorch's `RandomSampler` with more samples than the data set, the data set's own order stands in, with epochs of the sampler's length. Nothing is drawn. Any other sampler is [drawn in pieces](../trainers-samplers.md).
- **Other options.** Ignoring every long sampler would bring 3907 back, where held-out items were trained on.
- **Cost.** A resume draws the epoch up to the job's place, and a worker keeps 8 bytes for each of those items.
- **Test.** Scenario 4151 in tests/attacks, tests/test_trainer_habits.py and tests/test_trainer_samplers.py.
