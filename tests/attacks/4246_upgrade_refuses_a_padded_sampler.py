"""A Lightning job of 0.2.0 has a `RandomSampler` that draws 48 of the 46 items of an `instep.data` set, to fill its
last batch of 4. It is killed in step 7 and upgraded. INSTEP_LAST_RELEASE names a built 2a8d7e20.

Today: it gets `StateMismatch` at every start.

Right: it goes on in its old order, once it has followed the hint of its refusal (D125).

Cause: since the fix of 4151 such a sampler makes a long epoch, for which `_keep_released_order` in
_trainers/loader.py returns at once.

Control: the sampler draws 45 items.
"""

import os
import re
from pathlib import Path

from lib_4221 import finish

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main, need
from instep.data import Shards

PROGRAM, DRAWS = "p4246_padded_sampler.py", 45 if CONTROL else 48


def run(lab):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "?"), ".venv/bin")
    if not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    flags = "--workers", 1, "--restarts", 0, "--dir", lab.folder / "job"
    command = released / "instep", "run", *flags, "--", released / "python", PROGRAMS / PROGRAM
    need(lab.spawn("old", command, DRAWS=DRAWS, KILL_AT=6).ended, "the old job to end", 280)
    need((lab.folder / "flag.killed").exists, "the kill", 0)
    refused = lab.alone("job", "--restarts", 0, program=PROGRAM, DRAWS=DRAWS)
    need(refused.ended, "the upgraded job to end", 280)
    hint = re.search(r"sampler=data.in_order\((\d+)\)", refused.log())
    expect(hint, "the job was not refused with a hint")
    finish(lab, "job", PROGRAM, DRAWS=DRAWS, IN_ORDER=hint[1])
    batches, data = {each["step"]: each["items"] for each in lab.notes("batches")}, Shards([46], lambda _, at: range(at, 46))
    items = [item for _, batch in sorted(batches.items()) for item in batch]
    expect(items == [data[position] for position in range(2 * 46)], "the job has gone on in another order")


main(run)
