"""Two workers train 24 steps under Lightning, with a `LearningRateMonitor` and a `CSVLogger`. The writer is killed at
the end of its batch in step 6.

Right: the file has the rate of every step, as it has every loss, and as without the kill (D105). The control has no
kill."""

import csv

from harness import CONTROL, NotSetUp, expect, main
from lib_1401 import is_refused

STEPS = 24


def run(lab):
    job = lab.alone("job", "--min-workers", 2, workers=2, program="p7013_rates.py", AT=-1 if CONTROL else 6)
    expect(not is_refused(job, seconds=150), "the script was refused")
    if not CONTROL and not (lab.folder / "flag.killed").exists():
        raise NotSetUp("the writer had no batch in that step")
    rows = [
        row for path in (lab.folder / "logs").rglob("*.csv") for row in csv.DictReader(path.read_text().splitlines())
    ]
    for column in "loss", "lr-SGD":
        lacking = sorted(set(range(STEPS)) - {int(row["step"]) for row in rows if row.get(column)})
        expect(not lacking, f"the column {column} lacks the steps {lacking}")


main(run)
