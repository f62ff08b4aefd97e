"""maturin's build backend, plus the `instep` command: maturin builds a module or a binary, and our wheel has both."""

import json
import os
import platform
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import get_requires_for_build_editable  # noqa: F401

# Under `data` of [tool.maturin]. An installer puts what is here in the environment's bin, as it is.
SCRIPTS = Path("target/wheel/scripts")
# These go beside the package.
TOP_LEVEL = Path("target/wheel/platlib")
TOP_LEVEL_FILES = "python/_instep_rank.py", "python/_instep_rendezvous.py", "python/instep_rank.pth"


class UnsupportedOperation(Exception):
    """Tells a front end to build the wheel straight from the tree."""


def _output(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def _version() -> str:
    """What `instep --version` prints. The commit tells apart the builds between two releases."""
    release = _output("cargo", "pkgid", "instep-cli").rpartition("@")[2]
    if not Path(".git").exists() or not shutil.which("git"):
        return release
    return f"{release} ({_output('git', 'describe', '--always', '--dirty', '--exclude=*')})"


def _stage_command(glibc: str | None = None) -> None:
    """With `glibc`, zig links the command against that version instead of this machine's."""
    build = ["zigbuild", "--target", f"{platform.machine()}-unknown-linux-gnu.{glibc}"] if glibc else ["build"]
    build += ["--release", "--package", "instep-cli", "--message-format", "json-render-diagnostics"]
    env = os.environ | {"INSTEP_BUILD_VERSION": _version(), "CARGO_PROFILE_RELEASE_DEBUG": "false"}
    lines = subprocess.run(["cargo", *build], check=True, env=env, stdout=subprocess.PIPE).stdout.splitlines()
    binary = next(message["executable"] for message in map(json.loads, lines) if message.get("executable"))
    SCRIPTS.mkdir(parents=True, exist_ok=True)
    shutil.copy(binary, SCRIPTS / "instep")
    TOP_LEVEL.mkdir(exist_ok=True)
    for file in TOP_LEVEL_FILES:
        shutil.copy(file, TOP_LEVEL)


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    """The setting `glibc=2.28` makes a manylinux wheel. Without it, the wheel is for this machine."""
    glibc = (config_settings or {}).get("glibc")
    _stage_command(glibc)
    if glibc:
        config_settings = {"maturin.build-args": f"--zig --compatibility manylinux_{glibc.replace('.', '_')}"}
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)


def get_requires_for_build_wheel(config_settings=None):
    linker = ["cargo-zigbuild>=0.20,<1", "ziglang>=0.14,<0.16"] if (config_settings or {}).get("glibc") else []
    return [*maturin.get_requires_for_build_wheel(config_settings), *linker]


def build_editable(wheel_directory, config_settings=None, metadata_directory=None):
    _stage_command()
    return maturin.build_editable(wheel_directory, config_settings, metadata_directory)


def build_sdist(sdist_directory, config_settings=None):
    raise UnsupportedOperation("maturin's source archive would lack the command's crates; build from a clone")
