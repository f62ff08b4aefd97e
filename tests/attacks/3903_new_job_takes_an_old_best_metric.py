"""A Trainer's job chooses its best checkpoint by accuracy. The user then prefers the loss, and runs the script as a new
job with the same output folder. There is no fault.

Today: the new job takes the old one's first accuracy for its own best loss. No loss is lower, so it ends with the
weights of step 2, where the stock Trainer ends with those of step 8. There is no warning.

Right: it ends with the stock Trainer's model (D105).

Cause: `recall_best` in transformers/_checkpoints.py takes a checkpoint for this job's if the earlier logs are equal.
Before the first evaluation they have no times, so those of any run with the same seed and training are equal.

Control: the new job has another output folder.
"""

from lib_3901 import PROGRAM, distance, results_of_both

from harness import CONTROL, expect, main, need


def run(lab):
    old = lab.alone("old", program=PROGRAM, FOLDER="out", BEST="accuracy", RATE=0.01)
    need(lambda: old.poll() == 0, "the old job to finish", 280)
    stock, job = results_of_both(lab, 1, FOLDER="other" if CONTROL else "out", BEST="loss", RATE=0.01)
    if job:
        is_same = distance(stock["weights"], job["weights"]) < 1e-5
        expect(is_same, f"the best step and its loss are {job['best']}, and {stock['best']} without instep")


main(run)
