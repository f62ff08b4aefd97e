# NumPy's draws in a step followed the worker

Status: fixed.

- **Found by** an independent review of the trainers' fixes.
- **How it showed.** Two workers drew the same masks of SpecAugment, and the model differed from one worker's.
- **Cause.** Only PyTorch was seeded for each batch.
- **Fix.** `random` and `numpy.random` are seeded too. They are put back afterwards, so that hooks between steps draw alike on workers that began together.
- **Test.** Scenario 2703 in tests/attacks.
