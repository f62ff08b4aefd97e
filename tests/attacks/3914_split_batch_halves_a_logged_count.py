"""Lightning has one batch in a step, as by default, and `training_step` logs its number of tokens. There are two
workers and no fault.

Today: half the number is logged. A perplexity or a macro F1 is likewise the mean of the parts' own. There is no
warning.

Right: the logs are those of one rank with that batch, on any number of workers (D105, D117).

Cause: `TrainingMetrics` in lightning/_metrics.py takes whatever a part of a split batch logs for a mean over samples.

Control: a step has two batches, so none is split.
"""

import csv

from lib_3905 import PROGRAM

from harness import CONTROL, expect, main, need


def run(lab):
    job = lab.alone("job", "--min-workers", 2, workers=2, program=PROGRAM, HABIT="", BATCHES=2 if CONTROL else 1)
    need(lambda: job.poll() == 0, "the job to finish", 280)
    rows = csv.DictReader((lab.folder / "job-out/logs/version_0/metrics.csv").read_text().splitlines())
    counts = {float(row["tokens"]) for row in rows}
    expect(counts == {16}, f"batches of 16 tokens are logged with {counts}")


main(run)
