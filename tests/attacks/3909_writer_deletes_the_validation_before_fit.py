"""A Lightning script logs a baseline with `validate` before `fit`. Of a host's two workers, the second joins first, and
so becomes the writer. There is no fault.

Today: the baseline's row is deleted from metrics.csv.

Right: the file has it, as under stock Lightning (D105, D117).

Cause: a host's first worker logs before `fit`. `SharedWriter.drop_rows_found` in lightning/_csv.py lets another
process take those rows for an earlier experiment's.

Control: the first worker joins first.
"""

import csv

from lib_3905 import PROGRAM

from harness import CONTROL, expect, main, need


def run(lab):
    job = lab.alone("job", "--min-workers", 2, workers=2, program=PROGRAM, HABIT="validate first", LATE_RANK=int(CONTROL))
    need(lambda: len(lab.notes("validations")) == 2 and "for the job's state" in job.log(), "one worker to join", 280)
    (lab.folder / "flag.join").touch()
    need(lambda: job.poll() == 0, "the job to finish", 280)
    rows = list(csv.DictReader((lab.folder / "job-out/logs/version_0/metrics.csv").read_text().splitlines()))
    expect(any(row.get("baseline") for row in rows), f"the baseline is in none of the {len(rows)} rows of metrics.csv")


main(run)
