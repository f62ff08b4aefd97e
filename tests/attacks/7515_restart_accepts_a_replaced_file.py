"""As 6805, with the host's default restarts. A Parquet file is written again during the job, with its rows shuffled.

Today: the worker raises `UsageError`, and its host starts it again. The new one opens the new file, which has the same
sizes, and goes on in the middle of the pass. The host exits with 0.

Right: the job is refused, or has each row once in its pass (D116).

Control: the file stays.
"""

import numpy as np
import pyarrow
from pyarrow import parquet

from harness import CONTROL, expect, main, need


def write(lab, rows):
    parquet.write_table(pyarrow.table({"n": rows}), lab.folder / "new", row_group_size=100)
    (lab.folder / "new").rename(lab.folder / "0.parquet")


def case(lab):
    write(lab, np.arange(800))
    host = lab.alone("h", program="p7515_rows.py")
    need(lambda: lab.newest() == 20, "20 steps")
    if not CONTROL:
        write(lab, np.random.default_rng(0).permutation(800))
    (lab.folder / "flag.go").touch()
    need(host.ended, "the run to end")
    rows = [item for note in lab.notes("receipts") for item in note["items"]]
    twice = len(rows) - len(set(rows))
    expect(not twice, f"exit code {host.returncode}: {twice} rows were trained twice, and {twice} never")


main(case)
