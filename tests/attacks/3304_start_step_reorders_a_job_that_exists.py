"""0.2.0 trains on one data set, and then on another, and ends half way through a pass. This version resumes that job
itself. The program loads its newest checkpoint and passes `start_step`, which a job that exists must ignore.

Today: the rest of the pass has another order, so some items are trained twice, and as many never.

Right: `start_step` changes nothing, and the pass has each item once (D111, D77, D125).

Cause: `_follows_finished_loops` in torch/_sampling.py takes a job for new if it has no places and its next step follows
`start_step`. A job of 0.2.0 has no places either.

Control: the program passes no `start_step`.
"""

import os
from pathlib import Path

from lib_1401 import is_refused

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main

PROGRAM, SIZES = "p3103_epochs.py", "40 96 96 96 96"


def run(lab):
    released, job = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin", lab.folder / "job"
    if "INSTEP_LAST_RELEASE" not in os.environ or not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    command = [released / "instep", "run", "--workers", 1, "--dir", job, "--", released / "python", PROGRAMS / PROGRAM]
    if is_refused(lab.spawn("old", command, SIZES=SIZES, LAST=36, LOADS=0)):
        raise NotSetUp("0.2.0 has refused the program")
    resumed = lab.alone("job", program=PROGRAM, SIZES=SIZES, LAST=48, LOADS=int(not CONTROL))
    expect(not is_refused(resumed), "the job of 0.2.0 was refused")
    items = [item for batch in lab.notes("batches") for item in batch["items"]][96:]
    expect(sorted(items) == list(range(96)), f"the resumed pass has had only {len(set(items))} of 96 items")


main(run)
