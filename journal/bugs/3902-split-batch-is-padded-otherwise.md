# The parts of a split batch are padded otherwise than the whole

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** BERT learnt to answer questions on two workers, with one batch in a step and a collator that pads to the longest row. Its losses and weights were not the stock Trainer's.
- **Cause.** Each part is collated by itself, and this loss is a softmax over all positions, the padding included.
- **Fix.** A batch is not split if a cross-entropy's classes are the rows of the last layer (`_chooses_a_position` in _trainers/losses.py).
- **Cost.** One worker computes each such batch, also under a fixed length or for multiple choice, which look the same. A warning says how to use the others.
- **What that left.** Any other model that doesn't mask its padding, as with a plain mean over the positions, saw less of it than under the stock trainer. Collating the whole batch on every worker and cutting the result would multiply the loading, and would break batches that are time-first or hold indices of their own rows.
- **Under [the trainers' contract](../trainers-contract.md),** no batch is split.
- **Test.** Scenario 3902 in tests/attacks, and tests/test_trainer_batches.py.
