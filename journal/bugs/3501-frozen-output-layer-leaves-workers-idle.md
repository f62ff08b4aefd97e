# Frozen output layer leaves workers idle

Status: fixed.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** Two workers fine-tune a Llama under the Trainer, with its default of one batch in a step. The output layer is frozen, as under LoRA. There is no fault. It warns that "this loss is not known to be a mean over the samples", and one worker computes every batch while all others are idle. 0.2.0 split these batches.
- **Cause.** `_makes_pairs` in _trainers/mixing.py takes any product with a matrix that has no gradient for a comparison of samples, if a part's size divides its width. Here that is the size of the vocabulary.
- **Fix.** A product is a layer if its matrix is one of the model's parameters or buffers. Autocast multiplies by a copy, so the shape and one row of values are compared. Accepting every matrix without a gradient would split a contrastive loss with detached keys.
- **Cost.** A constant matrix that the model doesn't hold, or that it computes from a frozen one, still stops the splitting.
- **Test.** Scenario 3501 in tests/attacks.
- **Under [the trainers' contract](../trainers-contract.md),** no batch is split, so that fix is gone.
