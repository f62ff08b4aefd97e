# Persistent loader is empty in hooks

Status: fixed.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** One worker trains under Lightning, with `persistent_workers=True`. `on_train_start` goes through `trainer.train_dataloader`, as scripts do to count their classes or to calibrate. There is no fault. The loader yields nothing for as long as `fit` lasts, and nothing warns. Under 0.2.0 it yielded all samples.
- **Cause.** `InstepStrategy.process_dataloader` in lightning/_strategy.py gives the loader an empty batch sampler while Lightning opens it. A persistent loader keeps that iterator, which keeps the empty sampler.
- **Fix.** The loader forgets that iterator after the set-up.
- **Cost.** None.
- **Test.** Scenario 3504 in tests/attacks.
