"""A job streams the first 25,000 rows of a CSV file, with `load_dataset(..., nrows=25_000)`. The file never changes,
and there is no fault.

Today: at the shard's end the worker fails with "rows.csv has grown since it was counted", and so does every restart.
Counting again, as the hint says, changes nothing. The same happens if `on_bad_lines="skip"` leaves out a last line.
0.2.0 had no such check.

Right: `from_huggingface` gives every item (D186), and a program that worked keeps working (D126).

Cause: `_read_lines` in python/instep/data/_chunks.py takes any row after the last counted chunk for a new one. The
file's size is not kept.

Control: the file has only those rows.
"""

from lib_1301 import error_of
from lib_1351 import need_success, start

from harness import expect, main, need


def first_rows(lab):
    machine = start(lab, "p2108_first_rows.py", 1, "--restarts", 0)
    need(machine.ended, "the run to end")
    expect(not error_of(machine), f"a file that has not changed was refused: {error_of(machine)}")
    need_success(machine)
    expect(lab.notes("ends")[0]["total"] == sum(range(25_000)), "the job read other rows than the stream's")


main(first_rows)
