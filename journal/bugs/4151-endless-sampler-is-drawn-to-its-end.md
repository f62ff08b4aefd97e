# An endless sampler is drawn to its end

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A job ends by `max_steps`, and has `RandomSampler(replacement=True, num_samples=10**10)` over `Shards`. Each worker drew all of that twice before it joined. 0.2.0 ignored the sampler, and started at once.
- **Cause.** Since the fix of 3907, `StepLoader` asks such a sampler for a whole epoch, as it does over other data.
- **Fix.** For PyTorch's `RandomSampler` with more samples than the data set, the data set's own order stands in, with epochs of the sampler's length. Nothing is drawn.
- **Other options.** Ignoring every long sampler would bring 3907 back, where held-out items were trained on. Drawing in pieces needs a sampler that can be continued or repeated, and an epoch's length that is not counted from its order.
- **Cost.** None is known.
- **What is left.** A sampler of the program's own class is still drawn whole. Scenario 4151 in tests/attacks shows that, and is expected to fail.
- **Test.** tests/test_trainer_habits.py.
