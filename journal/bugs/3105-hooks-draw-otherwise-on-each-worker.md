# A hook draws other numbers on each worker

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** `on_train_epoch_start` shuffled the data set with `torch.randperm`. On two workers, later epochs had 37 and 36 of 48 items, and under DDP all.
- **Cause.** `Run.seeded_for` in python/instep/_trainers/run.py leaves PyTorch's generator as the worker's own last batch left it. No generator is seeded for an epoch's hooks.
- **Fix.** An epoch's first hooks draw from the seed and the epoch, and the hooks in and after a step from the seed and the step. That holds for PyTorch, NumPy and `random`. Only putting PyTorch's generator back would have left a joiner with other numbers. The first hooks of epoch 0 draw as before, so that a job of 0.2.0 keeps that epoch's order.
- **Cost.** Hooks draw other numbers than under 0.2.0 or a stock trainer. A joiner still calls no hooks of earlier epochs, so a hook must not build on its own earlier draws.
- **Test.** Scenario 3105 in tests/attacks.
