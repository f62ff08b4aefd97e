# With sequential sampling, the Trainer's data set was never told the epoch

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** All epochs had the first one's rows.
- **Cause.** The loader's `set_epoch` was called only for a sampler whose order has to be drawn.
- **Fix.** It is called at each epoch's start for the others too.
- **Test.** Scenario 2309 in tests/attacks.
- **Cost.** None.
