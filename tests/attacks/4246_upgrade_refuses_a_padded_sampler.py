"""A Lightning job of 0.2.0 has a `RandomSampler` that draws 48 of the 46 items of an `instep.data` set, to fill its
last batch of 4. It is killed in step 7 and upgraded. INSTEP_LAST_RELEASE names a built 2a8d7e20.

Today: it gets `StateMismatch` at every start.

Right: it goes on in its old order, as the changelog says of a sampler with no more batches than the data set (D125).

Cause: since the fix of 4151 such a sampler makes a long epoch, for which `_keep_released_order` in
_trainers/loader.py returns at once.

Control: the sampler draws 45 items.
"""

import os
from pathlib import Path

from lib_4221 import finish

from harness import CONTROL, PROGRAMS, NotSetUp, main, need

PROGRAM, DRAWS = "p4246_padded_sampler.py", 45 if CONTROL else 48


def run(lab):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "?"), ".venv/bin")
    if not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    flags = "--workers", 1, "--restarts", 0, "--dir", lab.folder / "job"
    command = released / "instep", "run", *flags, "--", released / "python", PROGRAMS / PROGRAM
    need(lab.spawn("old", command, DRAWS=DRAWS, KILL_AT=6).ended, "the old job to end", 280)
    need((lab.folder / "flag.killed").exists, "the kill", 0)
    finish(lab, "job", PROGRAM, DRAWS=DRAWS)


main(run)
