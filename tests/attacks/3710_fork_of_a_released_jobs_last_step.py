"""A trainer's job of 0.2.0 is forked at its last step, and this version runs the fork in the same folder. Or it is only
upgraded, beside an earlier experiment's later checkpoint. INSTEP_LAST_RELEASE names a built checkout of 2a8d7e20.

Right: a fork leaves the old job's checkpoints alone (D109), and a job that is no fork goes on in its folder (D126).

Cause of the failures: notes of 0.2.0 name no job, so a job counted as a fork exactly if it found a later checkpoint.

Control: this version runs the old job too.
"""

import os
import sys
from pathlib import Path

import torch
from lib_1401 import is_refused

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main

TRAINER, LIGHTNING = "p3710_rotation.py", "p2904_upgraded.py"


def programs_of(is_released):
    programs = Path(sys.executable).parent
    if is_released and not CONTROL:
        programs = Path(os.environ.get("INSTEP_LAST_RELEASE", "?"), ".venv/bin")
    if not (programs / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    return programs


def train(lab, job, program, steps, *, is_released=False, **settings):
    programs = programs_of(is_released)
    command = programs / "instep", "run", "--workers", 1, "--dir", lab.folder / job, "--", programs / "python"
    settings = {"FOLDER": "out", "HABIT": "none", "STEPS": steps, "EPOCHS": steps // 4} | settings
    expect(not is_refused(lab.spawn(job, [*command, PROGRAMS / program], **settings)), "the job was refused")


def fork(lab, step, *, is_released=False):
    places = "--from", lab.folder / "old", "--dir", lab.folder / "fork"
    command = programs_of(is_released) / "instep", "fork", *places, "--step", step
    expect(not is_refused(lab.spawn("forking", command)), "the fork was refused")


def fork_in_the_same_folder(lab, program):
    train(lab, "old", program, 8, is_released=True)
    before = {path: path.read_bytes() for path in (lab.folder / "out").rglob("*") if path.is_file()}
    fork(lab, 8)
    train(lab, "fork", program, 16)
    changed = [path.name for path, data in before.items() if not path.exists() or path.read_bytes() != data]
    expect(before and not changed, f"the fork has replaced or deleted {changed}")


def trainers_fork(lab):
    fork_in_the_same_folder(lab, TRAINER)


def lightnings_fork(lab):
    fork_in_the_same_folder(lab, LIGHTNING)


def upgrade_beside_a_later_checkpoint(lab):
    train(lab, "old", LIGHTNING, 8, is_released=True)
    torch.save({"epoch": 124, "global_step": 500}, lab.folder / "out/earlier.ckpt")
    train(lab, "old", LIGHTNING, 12)
    steps = {path.stem: torch.load(path)["global_step"] for path in (lab.folder / "out").iterdir()}
    expect(steps == {"earlier": 500, "best": 12, "last": 12}, f"the checkpoints are {steps}")


def upgrade_of_a_fork_with_its_own_folder(lab):
    train(lab, "old", TRAINER, 4, is_released=True)
    fork(lab, 4, is_released=True)
    for steps in 8, 16:
        train(lab, "fork", TRAINER, steps, is_released=steps == 8, FOLDER="own", KEEPS=2)
    names = [sorted(path.name for path in lab.folder.glob(f"own/{inner}checkpoint-*")) for inner in ("", "_fork-*/")]
    # Its notes name no folder, so those checkpoints might be the old job's.
    old, new = ["checkpoint-4", "checkpoint-8"], ["checkpoint-12", "checkpoint-16"]
    wanted = [new, []] if CONTROL else [old, new]
    expect(names == wanted, f"its folder and its subfolder have {names}")
    entries = (path.name for inner in ("", "_fork-*/") for path in lab.folder.glob(f"own/{inner}*"))
    others = [name for name in entries if not name.startswith(("checkpoint-", "_fork-"))]
    expect(not others, f"they also have {others}")


main(trainers_fork, lightnings_fork, upgrade_beside_a_later_checkpoint, upgrade_of_a_fork_with_its_own_folder)
