# The Trainer's schedule moved on in skipped steps

Status: fixed.

- **Found by** an independent review of accelerators.
- **How it showed.** With `fp16` and plain AdamW, skipped steps used up the warm-up. It was seen on a CPU, with a scaler put in by hand.
- **Cause.** The adapter steps the schedulers in every step, and the stock Trainer does not after a skip.
- **Fix.** The Trainer marks its steps with a tensor, which holds the schedulers if the step is skipped. Older steps lack the mark, so their replay is unchanged. A fused optimizer hides the skip from the stock Trainer, so it gets no mark.
- **Test.** tests/test_transformers.py, with such a scaler. It has not run on a GPU.
- **Cost.** Four bytes in each step.
