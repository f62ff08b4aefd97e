"""maturin's build backend, plus the `instep` command: maturin builds a module or a binary, and our wheel has both."""

import json
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import get_requires_for_build_editable, get_requires_for_build_wheel  # noqa: F401

# Under `data` of [tool.maturin]. An installer puts what is here in the environment's bin, as it is.
SCRIPTS = Path("target/wheel/scripts")


class UnsupportedOperation(Exception):
    """Tells a front end to build the wheel straight from the tree."""


def _stage_command() -> None:
    build = ["cargo", "rustc", "--release", "--package", "instep-cli", "--bin", "instep"]
    build += ["--message-format", "json-render-diagnostics", "--", "-C", "strip=debuginfo"]
    messages = map(json.loads, subprocess.run(build, check=True, stdout=subprocess.PIPE).stdout.splitlines())
    binary = next(message["executable"] for message in messages if message.get("executable"))
    SCRIPTS.mkdir(parents=True, exist_ok=True)
    shutil.copy(binary, SCRIPTS / "instep")


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    _stage_command()
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)


def build_editable(wheel_directory, config_settings=None, metadata_directory=None):
    _stage_command()
    return maturin.build_editable(wheel_directory, config_settings, metadata_directory)


def build_sdist(sdist_directory, config_settings=None):
    raise UnsupportedOperation("maturin's source archive would lack the command's crates; build from a clone")
