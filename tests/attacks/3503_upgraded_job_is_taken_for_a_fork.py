"""A Trainer's job of 0.2.0 is stopped, and this version goes on with it. Its folder also has checkpoint-500 of an
earlier experiment. A callback adds a file to each checkpoint. INSTEP_LAST_RELEASE names a built checkout of 2a8d7e20.

Today: the job was never forked, but its checkpoints now go to `_fork-*`, where nothing looks for them. The callback
fails, since its folder is missing, and that ends the job.

Right: the job goes on as under 0.2.0 (D125, D126).

Cause: `Run._find_author` in _trainers/run.py takes a job of 0.2.0 for a fork if any checkpoint in its folder is of a
later step. It does so under Lightning too.

Control: the earlier checkpoint is not there.
"""

import os
import shutil
import time
from pathlib import Path

from lib_1401 import errors_of

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main, need

PROGRAM, OPTIONS = "p3502_on_save.py", {"STEPS": 16, "FOLDER": "out"}


def run(lab):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin"
    if "INSTEP_LAST_RELEASE" not in os.environ or not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    command = released / "instep", "run", "--workers", 1, "--dir", lab.folder / "job", "--", released / "python"
    old = lab.spawn("old", [*command, PROGRAMS / PROGRAM], WAITS_IN=5, **OPTIONS)
    need(lambda: lab.notes("waits"), "step 5", 200)
    lab.spawn("stop", [released / "instep", "stop", "--dir", lab.folder / "job"])
    time.sleep(2)
    (lab.folder / "flag.go").touch()
    need(old.ended, "the job to stop")
    last = lab.folder / "out/checkpoint-16"
    need(lambda: not last.exists(), "a stop before the end", 0)
    if not CONTROL:
        shutil.copytree(lab.folder / "out/checkpoint-4", lab.folder / "out/checkpoint-500")
    new = lab.alone("job", program=PROGRAM, **OPTIONS)
    need(lambda: new.ended() or errors_of(new), "the job to end", 200)
    found = sorted(str(path.relative_to(last.parent)) for path in last.parent.rglob("checkpoint-*"))
    expect(last.exists(), f"the upgraded job's last checkpoint is missing: {found}, {errors_of(new)[-1:]}")


main(run)
