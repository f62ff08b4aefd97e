"""Finds the archive of a job that a release saved, and has that release make it if this processor needs another.

MKL's square root differs between Intel and AMD, whatever its settings. So a PyTorch job's log replays only on a
processor that rounds like the one that saved it. See journal/rounding.md.
"""

import fcntl
import functools
import hashlib
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import NamedTuple

import pytest

from released_jobs import ENVIRONMENT

TESTS = Path(__file__).parent
PROBE_OF_THE_ARCHIVES = "ad0575f10a62b8e7"
"""That of an AMD EPYC under `ENVIRONMENT`."""


class Release(NamedTuple):
    commit: str
    folder: str
    """Its archives are in this folder of `data`."""

    @property
    def checkout(self) -> Path:
        """`make releases` builds it."""
        return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "instep", self.commit)

    def each_of(self, names) -> list:
        """The parameters `name, release` of a test."""
        return [pytest.param(name, self, id=f"{name}-{self.commit}") for name in names]


V0_1 = Release("759261fb", "format-4")
V0_2 = Release("2a8d7e20", "format-5")
AT_594FB2CB = Release("594fb2cb", "594fb2cb")
V0_3 = Release("0.3.0", "0.3.0")
"""None of its jobs uses PyTorch, so it needs no build."""


@functools.cache
def probe(**environment: str) -> str:
    program = "import torch, instep.torch._state.arithmetic as it; print(it._probe(torch.device('cpu')))"
    return subprocess.check_output([sys.executable, "-c", program], env=os.environ | environment, text=True).strip()


def extract(release: Release, name: str, folder: Path, *, uses_torch: bool, is_feature: bool = False) -> None:
    path = Path(release.folder, "features" if is_feature else "", f"{name}.tar.xz")
    is_in_the_repository = not uses_torch or probe(**ENVIRONMENT) == PROBE_OF_THE_ARCHIVES
    with tarfile.open(TESTS / "data" / path if is_in_the_repository else made_here(release, name, path)) as archive:
        archive.extractall(folder, filter="data")


def made_here(release: Release, name: str, path: Path) -> Path:
    """It is kept beside the release's build, for as long as the probe and the programs stay the same."""
    python = release.checkout / ".venv/bin/python"
    assert python.exists(), f"the build of {release.commit} is missing; run `make releases`"
    maker = TESTS / "data" / ("make_released_features.py" if "features" in path.parts else "make_released_jobs.py")
    sources = b"".join(file.read_bytes() for file in [maker, *sorted(TESTS.glob("released_*.py"))])
    archive = release.checkout / "archives" / probe(**ENVIRONMENT) / hashlib.sha256(sources).hexdigest()[:16] / path
    archive.parent.mkdir(parents=True, exist_ok=True)
    with open(archive.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not archive.exists():
            with tempfile.TemporaryDirectory(dir=archive.parent) as scratch:
                draft = Path(scratch, path)
                draft.parent.mkdir(parents=True)
                subprocess.run([python, maker, draft.parent, name], env=os.environ | ENVIRONMENT, check=True)
                draft.rename(archive)
    return archive
