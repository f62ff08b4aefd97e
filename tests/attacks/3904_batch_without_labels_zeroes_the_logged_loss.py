"""BERT tags tokens under the Trainer, with four batches in a step. The last of each has only ignored labels, so its
loss is NaN and its gradient zero. There are two workers and no fault.

Today: the weights are right, but every logged loss is 0, where the stock Trainer logs about 4.

Right: the logs are the stock Trainer's (D105), or at least count the other three batches' losses.

Cause: `TrainerRun.end_step` in transformers/_run.py applies `logging_nan_inf_filter` to the sum of the step. The stock
Trainer applies it to each batch.

Control: all batches have labels.
"""

from lib_3901 import results_of_both

from harness import CONTROL, expect, main


def run(lab):
    stock, job = results_of_both(lab, 2, BATCHES=4, **{} if CONTROL else {"UNLABELLED": 4})
    # In that batch's place, the stock Trainer counts the sum of the other three again.
    counts_them = all(ours > 0.49 * theirs for ours, theirs in zip(job["losses"], stock["losses"], strict=True))
    expect(counts_them, f"the logged losses begin with {job['losses'][:2]}, and {stock['losses'][:2]} without instep")


main(run)
