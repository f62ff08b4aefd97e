"""Starts a job under 0.3.0, whose built checkout INSTEP_RELEASE_0_3 names. A control starts it under this version."""

import os
import sys
from pathlib import Path

from harness import CONTROL, PROGRAMS, NotSetUp


def start_released(lab, program, *flags, **settings):
    released = Path(sys.executable).parent if CONTROL else Path(os.environ.get("INSTEP_RELEASE_0_3", "?"), ".venv/bin")
    if not (released / "instep").exists():
        raise NotSetUp("INSTEP_RELEASE_0_3 must name a built checkout of 0.3.0")
    flags += "--workers", 1, "--restarts", 0, "--dir", lab.folder / "job", "--name", "job"
    command = released / "instep", "run", *flags, "--", released / "python", PROGRAMS / program
    return lab.spawn("job", command, GLOO_SOCKET_IFNAME="lo", **settings)
