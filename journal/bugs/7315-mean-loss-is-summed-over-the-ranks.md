# A Trainer's own mean loss was summed over the old ranks

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A script from four ranks of DDP, whose `compute_loss` or `training_step` takes a batch's mean, got four times DDP's gradient and logged loss.
- **Cause.** All batches of a step were treated as one process's accumulation. The script's own accumulation was 1, so nothing divided them.
- **Fix.** The gradient is a sum over a rank's accumulation and a mean over the ranks, as under Lightning. Each batch is told an average rank's numbers of batches and labels.
- **Test.** Scenario 7315 in tests/attacks, and tests/test_trainer_gradients.py.
- **Cost.** A job with such a loss has a smaller gradient after the upgrade. `num_items_in_batch` may be a fraction.

## Which number of labels
By default, the stock Trainer tells every rank the labels of all R ranks, and its `compute_loss` then multiplies the loss by R. The table has each gradient as a multiple of that of one process whose batches are those of all ranks. It follows from the code of transformers 5.27.

| the loss | DDP | 0.3.0 | now |
| --- | --- | --- | --- |
| the model's, divided by the labels | 1 | 1 | 1 |
| the script's own mean, or its added penalty | 1 | R | 1 |
| the script's own, divided by the labels, and not multiplied by `num_processes` | 1 / R | 1 | 1 |
| a model's that takes the number and ignores it, or a router's auxiliary loss | R | R | 1 |

| option | verdict |
| --- | --- |
| Refuse an override of those methods. | Class weights are the usual reason for one. Not built. |
| Tell all labels, and let `num_processes` be R. | It is DDP in every row. But R doubles when a job's batches are halved, so the last two rows would change in the middle of a job. Not built. |
| **Tell all labels divided by R.** | Chosen. No row depends on R. DDP gives the same with `average_tokens_across_devices=False`, if its ranks have equally many labels. |
