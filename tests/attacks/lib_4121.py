"""For the scenarios that train p4121_extra_state.py."""

import os
import re
import sys
from pathlib import Path

from harness import INSTEP, PROGRAMS, NotSetUp, expect, need


def errors_of(machine):
    return re.findall(r"(?:\w+Error|StateMismatch): [^\n\x1b]{1,160}", machine.log())


def run(lab, name, *flags, workers=1, is_released=False, **settings):
    """Runs the job in the folder `name` to its end, with this version or with 0.2.0."""
    instep, python = INSTEP, sys.executable
    if is_released:
        programs = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin"
        instep, python = programs / "instep", programs / "python"
        if "INSTEP_LAST_RELEASE" not in os.environ or not instep.exists():
            raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    command = [instep, "run", "--workers", workers, "--dir", lab.folder / name, *flags, "--", python]
    machine = lab.spawn(f"{name}-{len(lab.processes)}", [*command, PROGRAMS / "p4121_extra_state.py"], **settings)
    need(machine.ended, "the run to end", 400)
    if is_released and machine.poll():
        raise NotSetUp(f"0.2.0 has failed: {errors_of(machine)[-1:]}")
    return machine


def weights(lab, name, *flags, **settings):
    """Those with which a run ends. It must not fail."""
    machine = run(lab, name, *flags, **settings)
    expect(not machine.poll(), f"the run failed: {errors_of(machine)[:1] or machine.complaints()[-1:]}")
    return max(lab.notes("weights"), key=lambda each: each["at"])["values"]


def expect_kill(lab):
    if not (lab.folder / "flag.killed").exists():
        raise NotSetUp("no worker was killed")
