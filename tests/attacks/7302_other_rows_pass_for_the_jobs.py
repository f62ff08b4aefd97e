"""In mid-pass, a job goes on with files that the same preparation has made on another machine, which shuffled the rows
without a seed. They are Parquet files of numbers in one case, and a `datasets.Dataset` of long packed rows in the
other.

Right: the second run gets `StateMismatch`, or the pass has each row once (D208, D302). The controls' files are equal.
"""

import datasets
import numpy as np
import pyarrow
from pyarrow import parquet

from harness import CONTROL, expect, main
from lib_1401 import is_refused

PROGRAM, ROWS = "p7302_rows.py", 240


def resume(lab, prepare):
    for name, seed in ("here", 1), ("there", 1 if CONTROL else 2):
        (lab.folder / name).mkdir()
        prepare(lab.folder / name, np.random.default_rng(seed).permutation(ROWS))
    expect(not is_refused(lab.alone("job", program=PROGRAM, FOLDER="here", UNTIL=15)), "the first run was refused")
    if not is_refused(lab.alone("job", program=PROGRAM, FOLDER="there", UNTIL=30)):
        rows = [row for receipt in lab.notes("receipts") for row in receipt["rows"]]
        expect(
            len(set(rows)) == ROWS, f"it exited with 0, and its pass of {len(rows)} samples had {len(set(rows))} rows"
        )


def parquet_of_numbers(lab):
    def prepare(folder, order):
        features = np.random.default_rng(0).normal(size=(ROWS, 16))
        for number, rows in enumerate(np.split(order, 4)):
            parquet.write_table(pyarrow.table({"inputs": list(features[rows])}), folder / f"{number}.parquet")

    resume(lab, prepare)


def long_rows(lab):
    def prepare(folder, order):
        tokens = np.random.default_rng(0).integers(0, 50_000, (ROWS, 32_768), np.int32)
        datasets.Dataset(pyarrow.table({"inputs": list(tokens[order])})).save_to_disk(folder)

    resume(lab, prepare)


main(parquet_of_numbers, long_rows)
