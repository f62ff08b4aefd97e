"""A worker with a batch of 64 reads 22 Parquet sets, one after another or in a mix. There is no fault, and 0.3.0 runs
both programs.

Today: each micro-batch's reader keeps its file open, also once its set is finished, and the bound on readers is for
each set. So the worker fails with "Too many open files".

Right: the job finishes (D116, D126).

Control: there are four sets.
"""

import pyarrow
from pyarrow import parquet

from harness import CONTROL, expect, main, need
from lib_6801 import error_of


def case(lab, **settings):
    for number in range(4 if CONTROL else 22):
        parquet.write_table(pyarrow.table({"n": range(640)}), lab.folder / f"{number:02}.parquet")
    host = lab.alone("h", "--restarts", 0, program="p7506_files.py", **settings)
    need(host.ended, "the run to end", 90)
    expect(host.returncode == 0, f"the run failed after step {lab.newest()}: {error_of(host)}")


def in_turn(lab):
    case(lab)


def mixed(lab):
    case(lab, MIXED=1)


main(in_turn, mixed)
