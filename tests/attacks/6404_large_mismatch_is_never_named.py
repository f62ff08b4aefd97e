"""Three workers of one host submit different names, and those take over 64 MiB together. Each stays within its own
limit.

Right: within 60 s a worker gets `MismatchError`, or a `UsageError` for so many names, and no step is committed.
Control: the names take a tenth as much.
"""

import re

from harness import CONTROL, expect, main, until


def case(lab):
    coordinator = lab.new_job("--min-workers", 3)
    host = lab.host("host", workers=3, program="p6404_long_names.py", COUNT=900 if CONTROL else 9000)
    lab.await_workers([host], 3)
    is_named = until(lambda: lab.notes("errors"), 60)
    expect(not lab.notes("receipts"), "a step with different names was committed")
    epochs = len(re.findall(r"epoch \d+ has", coordinator.log()))
    expect(is_named, f"no worker has an error after 60 s, {epochs} epochs and {len(lab.notes('refusals'))} refusals")


main(case)
