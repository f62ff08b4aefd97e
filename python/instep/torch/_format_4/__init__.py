"""Reads the state of a job that was saved in format 4, and writes it again for as long as that job's log is replayed.

The hashes in such a log are of the old layout, so this code is frozen: it must give those very bytes. The job moves to
the present layout with its first new step (`_amendments.py`). See journal/torch-format-4.md.
"""

from .layout import Format4, Program

HINT = (
    "hint: an earlier version has saved this job. Pass in extra_state= all that steers the optimizer, and in local= "
    "what it only reports. If the log still can't be replayed, run the job on that version until `instep stop`, which "
    "leaves nothing to replay"
)

__all__ = ["HINT", "Format4", "Program"]
