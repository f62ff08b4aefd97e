"""A Lightning job of 0.2.0 logs into `first`, where the default callback also keeps its checkpoint. It is stopped in
its second epoch. This version forks it, and runs the fork with a logger in `second`. INSTEP_LAST_RELEASE names a built
checkout of 2a8d7e20.

Today: the fork writes its checkpoints into `first`, and deletes the old job's only one.

Right: "the old job is untouched" (docs/going-back.md), and "a fork begins anew", as docs/trainers.md says (D162, D197).

Cause: `Run.is_new_fork` in _trainers/run.py compares the job's id with the one in the notes. 0.2.0 wrote none, so the
fork counts as the same job, and takes its `dirpath` and its best checkpoint.

Control: this version runs the first job too.
"""

import os
import sys
from pathlib import Path

from lib_1401 import is_refused

from harness import CONTROL, PROGRAMS, NotSetUp, expect, instep, main, need

HABIT = "default folders"


def checkpoints(folder):
    return sorted(path.name for path in folder.rglob("*.ckpt"))


def run(lab):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin"
    if CONTROL:
        released = Path(sys.executable).parent
    elif "INSTEP_LAST_RELEASE" not in os.environ or not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    command = released / "instep", "run", "--workers", 1, "--keep-every", 5, "--dir", lab.folder / "old"
    command += "--", released / "python"
    old = lab.spawn("old", [*command, PROGRAMS / "p2301_lightning.py"], HABIT=HABIT, FOLDER="first", WAITS_IN=6)
    need(lambda: lab.notes("waits"), "the second epoch", 200)
    lab.spawn("stop", [released / "instep", "stop", "--dir", lab.folder / "old"])
    need(old.ended, "the job to stop")
    before = checkpoints(lab.folder / "first")
    answer = instep("fork", "--from", lab.folder / "old", "--step", 5, "--dir", lab.folder / "new", seconds=90)
    if answer.returncode or not before:
        raise NotSetUp(f"the old job has {before}, and the fork said: {answer.stderr}")
    if is_refused(lab.alone("new", program="p2301_lightning.py", HABIT=HABIT, FOLDER="second")):
        return
    after, own = checkpoints(lab.folder / "first"), checkpoints(lab.folder / "second")
    expect(after == before, f"the fork has replaced the old job's {before} by {after}, and its own folder has {own}")


main(run)
