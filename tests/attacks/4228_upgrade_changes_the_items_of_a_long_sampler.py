"""A Lightning job of 0.2.0 has a practically endless `RandomSampler` over an `instep.data` set, and sets its epochs by
`limit_train_batches`. It is killed in its second epoch and upgraded. INSTEP_LAST_RELEASE names a built 2a8d7e20.

Today: it goes on with other items than 0.2.0 would, from the middle of that epoch, with no error or warning.

Right: it keeps its old order, as the changelog says, or is refused (D125, B4).

Cause: since the fix of 4151, `_stock_order` in _trainers/loader.py begins epoch e at e times the sampler's length,
where 0.2.0 took the data set's. The fingerprint covers only epoch 0, and `_keep_released_order` returns at once.

Control: the sampler draws as many items as the data set has.
"""

import os
from pathlib import Path

from lib_1401 import is_refused

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main, need

PROGRAM, DRAWS = "p4228_long_sampler.py", 48 if CONTROL else 10**10


def run_released(lab, name, **settings):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "?"), ".venv/bin")
    if not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    flags = "--workers", 1, "--restarts", 0, "--dir", lab.folder / name
    command = released / "instep", "run", *flags, "--", released / "python", PROGRAMS / PROGRAM
    job = lab.spawn(name, command, DRAWS=DRAWS, **settings)
    need(job.ended, "the old job to end", 280)
    return job


def items_of(lab, job):
    return {each["step"]: each["items"] for each in lab.notes("batches", [job])}


def run(lab):
    theirs = items_of(lab, run_released(lab, "calm"))
    need(lambda: len(theirs) == 12, "the old job's steps", 0)
    run_released(lab, "job", KILL_AT=6)
    job = lab.alone("job", "--restarts", 0, program=PROGRAM, DRAWS=DRAWS)
    if not is_refused(job):
        others = [step for step, items in items_of(lab, job).items() if items != theirs[step]]
        expect(not others, f"the upgraded job has trained on other items in the steps {others}")


main(run)
