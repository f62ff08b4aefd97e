"""A Lightning job of 0.2.0 trains two epochs, and this version trains its third. Its sampler has a generator of its own
and a loader process, or a global generator. Or two workers split its batches, under a frozen BatchNorm or a loss whose
factor is a part's size. In the last case it is forked instead, with the same `dirpath`. INSTEP_LAST_RELEASE names a
built checkout of 2a8d7e20.

Right: it ends with the weights that 0.2.0 gives after three epochs (D105), and a fork leaves its files alone (D109).
With the loader process, it is first refused, and follows the hint.

Cause of the failures: the preview of the first epoch drew from the global generator, and the fork counted as the same
job. The other cases guard what must not change.

Control: this version runs the first epochs too.
"""

import os
import sys
from pathlib import Path

from lib_1401 import is_refused

from harness import CONTROL, PROGRAMS, NotSetUp, expect, instep, main

PROGRAM = "p2904_upgraded.py"


def run_released(lab, name, habit, epochs, workers=1):
    released = Path(sys.executable).parent if CONTROL else Path(os.environ.get("INSTEP_LAST_RELEASE", "?"), ".venv/bin")
    if not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    flags = "--workers", workers, "--min-workers", workers, "--keep-every", 2, "--dir", lab.folder / name
    command = released / "instep", "run", *flags, "--", released / "python", PROGRAMS / PROGRAM
    expect(not is_refused(lab.spawn(name, command, HABIT=habit, EPOCHS=epochs, FOLDER=f"{name}-out")), "refused")
    return lab.notes("ends")[-1]["weights"]


def upgrade(lab, habit, workers=1):
    wanted = run_released(lab, "whole", habit, 3, workers)
    run_released(lab, "job", habit, 2, workers)
    settings = {"program": PROGRAM, "HABIT": habit, "EPOCHS": 3, "FOLDER": "job-out"}
    machine = lab.alone("job", "--min-workers", workers, workers=workers, **settings)
    if habit == "process" and is_refused(machine):
        expect("call next(iter(loader)) once" in machine.log(), "the job was refused without a hint")
        machine = lab.alone("job", OPENS=1, **settings)
    expect(not is_refused(machine), "the job was refused")
    distance = max(abs(a - b) for a, b in zip(lab.notes("ends", [machine])[-1]["weights"], wanted, strict=True))
    expect(distance < 1e-5, f"the weights differ by {distance:.2g}")
    names = sorted(path.name for path in (lab.folder / "job-out").iterdir())
    expect(names == ["best.ckpt", "last.ckpt"], f"the checkpoints are {names}")


def loader_process(lab):
    upgrade(lab, "process")


def global_generator(lab):
    upgrade(lab, "outside")


def frozen_batch_norm(lab):
    upgrade(lab, "frozen", 2)


def factor_of_the_loss(lab):
    upgrade(lab, "factor", 2)


def fork(lab):
    run_released(lab, "job", "none", 2)
    before = {path: path.read_bytes() for path in (lab.folder / "job-out").iterdir()}
    answer = instep("fork", "--from", lab.folder / "job", "--step", 6, "--dir", lab.folder / "fork", seconds=90)
    if answer.returncode:
        raise NotSetUp(f"the fork failed: {answer.stderr}")
    expect(not is_refused(lab.alone("fork", program=PROGRAM, HABIT="none", EPOCHS=3, FOLDER="job-out")), "refused")
    changed = [path.name for path, data in before.items() if not path.exists() or path.read_bytes() != data]
    expect(not changed, f"the fork has replaced {changed}")


main(loader_process, global_generator, frozen_batch_norm, factor_of_the_loss, fork)
