"""Runs of one worker on one directory, under 0.3.0 and under this version."""

import os
from pathlib import Path

from harness import PROGRAMS, NotSetUp, need
from lib_6801 import error_of

RELEASED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "instep/9aeb2be8/.venv/bin")


def run(lab, program, **settings):
    host = lab.alone("h", "--restarts", 0, program=program, **settings)
    need(host.ended, "a run to end", 150)
    return host


def run_released(lab, program, **settings):
    if not (RELEASED / "instep").exists():
        raise NotSetUp("`make releases` must have built 9aeb2be8")
    flags = "--workers", 1, "--restarts", 0, "--dir", lab.folder / "h"
    host = lab.spawn(
        "h", [RELEASED / "instep", "run", *flags, "--", RELEASED / "python", PROGRAMS / program], **settings
    )
    need(host.ended, "the run of 0.3.0 to end", 150)
    if host.returncode:
        raise NotSetUp(f"the run of 0.3.0 failed: {error_of(host)}")
