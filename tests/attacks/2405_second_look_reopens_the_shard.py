"""A loop over a stream writes `data[position]["x"]` and `data[position]["y"]`. There is no fault.

Today: the shard is opened anew for every item, and its whole window is read and mapped again. A compressed file is read
from its start each time, so a pass takes the square of a shard's length. Under 0.2.0, each row was read once.

Right: `Shards` reads in sequential runs (D185, D126).

Cause: `Shards.__getitem__` in python/instep/data/_shards.py drops its reader when it is asked for an item that it has
given already.

Control: the loop looks each item up once.
"""

from lib_1301 import is_refused, run

from harness import expect, main


def two_fields(lab):
    expect(not is_refused(run(lab, "p2405_read_twice.py")), "the program was refused")
    (began,), (reads,) = lab.notes("began"), lab.notes("reads")
    cost = f"{reads['rows']} rows in {reads['at'] - began['at']:.1f} s"
    expect(reads["rows"] <= 3 * reads["items"], f"one pass over {reads['items']} items read and mapped {cost}")


main(two_fields)
