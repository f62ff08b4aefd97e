"""Two Parquet sets have rows of a fixed width in equal row groups, and other items. Their samplers take turns, or a
later run has them the other way round in its mix. There is no fault.

Today: the run exits with 0. The job has compared their items and knows that they differ, but keeps one place for both.

Right: each set goes on where it stopped, and other earlier weights are refused (D116, D294, D302, D305).

Control: the books' rows are wider.
"""

import pyarrow as pa
from pyarrow import parquet

from harness import CONTROL, main
from lib_7501 import run
from lib_7901 import expect_each_once

PROGRAM = "p7905_parquet.py"


def write(lab):
    for name, width in ("page", 4), ("book", 5 if CONTROL else 4):
        table = pa.table({"text": [f"{name} {row:0{width}}" for row in range(320)]})
        parquet.write_table(table, lab.folder / f"{name}.parquet", row_group_size=32)


def turns(lab):
    write(lab)
    expect_each_once(lab, run(lab, PROGRAM), "page", 320)


def swapped_in_a_mix(lab):
    write(lab)
    run(lab, PROGRAM, MIX="page book", UNTIL=10)
    expect_each_once(lab, run(lab, PROGRAM, MIX="book page", UNTIL=25), "page", 180)


main(turns, swapped_in_a_mix)
