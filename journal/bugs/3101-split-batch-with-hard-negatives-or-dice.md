# A batch is split under hard negatives, or a mean over classes

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** On two workers, the weights moved by 27 to 40% otherwise than under the stock Trainer. Nothing warned.
- **Cause.** `_makes_pairs` and `_compares_samples` in python/instep/_trainers/losses.py know only square scores. `_is_mean` accepts any mean whose count is a multiple of the part's size.
- **Fix.** _trainers/mixing.py reads the whole graph. It looks for scores between samples of any shape, for a reduction, softmax, sort, roll or batch normalization along the samples' axis, and for a statistic of the batch that flows back into its samples. So it also sees a model that mixes samples in its inner layers. It can't see what has no gradient, such as mixup of the inputs, or a permutation by an index. Never splitting would be right for all, but would leave all workers but one idle in programs that 0.2.0 shared out.
- **Cost.** Each split step reads the graph, which took 1 to 3 ms for small transformers. Of 16 common models with parts of 1 to 4 samples, only one stops splitting for nothing: instance normalization with a part of one sample.
- **Test.** Scenario 3101 in tests/attacks.
- **Under [the trainers' contract](../trainers-contract.md),** no batch is split, so that fix is gone.
