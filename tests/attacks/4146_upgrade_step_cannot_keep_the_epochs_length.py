"""A Lightning job of 0.2.0 has a sampler over 44 of the items of an `instep.data` set, so an epoch has 11 batches, and
a step has two. It is killed and upgraded. INSTEP_LAST_RELEASE names a built checkout of 2a8d7e20.

Today: it gets `StateMismatch`, also after the changelog's step, which is to leave the sampler out and keep the epochs'
length by `limit_train_batches`. That counts one rank's batches, so it gives 40 or 48 items. The Trainer has no such
argument at all.

Right: the job goes on, once it has followed the hint of its refusal (D125, D127).

Cause: since the fix of 3907, `StepLoader` in _trainers/loader.py has no way to keep the order of a job of 0.2.0.

Control: the sampler has 40 items, which are whole steps.
"""

import os
import re
from pathlib import Path

from lib_1401 import errors_of
from lib_4146 import PROGRAM

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main, need


def run(lab):
    released, held_out = Path(os.environ.get("INSTEP_LAST_RELEASE", "?"), ".venv/bin"), 24 if CONTROL else 20
    if not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    flags = "--workers", 1, "--restarts", 0, "--dir", lab.folder / "job"
    command = released / "instep", "run", *flags, "--", released / "python", PROGRAMS / PROGRAM
    old = lab.spawn("job", command, HELD_OUT=held_out, AT=13, SIGNAL="SIGKILL")
    need(lambda: old.ended() and (lab.folder / "flag.signalled").exists(), "the old job to be killed", 280)
    refused = lab.alone("job", "--restarts", 0, program=PROGRAM, HELD_OUT=held_out)
    need(refused.ended, "the upgraded job to end", 280)
    hint = re.search(r"sampler=data.in_order\((\d+)\)", refused.log())
    expect(hint, f"the job was not refused with a hint: {errors_of(refused)[:1]}")
    job = lab.alone("job", "--restarts", 0, program=PROGRAM, IN_ORDER=hint[1])
    need(job.ended, "the mended job to end", 280)
    expect(job.poll() == 0, f"the job doesn't go on by the hint: {errors_of(job)[:1]}")
    steps = 3 * -(-(64 - held_out) // 8)
    expect(lab.notes("results")[-1]["steps"] == steps, "the epochs have another length")


main(run)
