# The parts of a split batch are padded otherwise than the whole

- **Found by** an independent review of the trainers.
- **How it showed.** BERT learnt to answer questions on two workers, with one batch in a step and a collator that pads to the longest row. Its losses and weights were not the stock Trainer's.
- **Cause.** Each part is collated by itself, and this loss is a softmax over all positions, the padding included.
- **Fix.** A batch is not split if a cross-entropy's classes are the rows of the last layer (`_chooses_a_position` in _trainers/losses.py).
- **Cost.** One worker computes each such batch, also under a fixed length or for multiple choice, which look the same. A warning says how to use the others.
- **What is left.** Any other model that doesn't mask its padding, as with a plain mean over the positions, sees less of it than under the stock trainer. Two wider fixes were considered, and not built. Never splitting rows of several lengths would leave all workers but one idle in most language models' jobs. Collating the whole batch on every worker and cutting the result would multiply the loading, and would break batches that are time-first or hold indices of their own rows.
- **Test.** Scenario 3902 in tests/attacks, and the last test of tests/test_trainer_open_bugs.py, whose case of a plain mean is expected to fail.
