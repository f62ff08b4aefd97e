"""Runs a test's body in namespaces of its own. Its network has only loopback, and none of its processes outlives it."""

import shutil
import subprocess
from collections.abc import Callable

import pytest

from .cluster import command_for

OWN_PROCESSES = ("unshare", "--pid", "--kill-child", "--mount-proc")


def require_namespaces() -> None:
    if not shutil.which("ip") or subprocess.run([*OWN_PROCESSES, "--net", "true"], check=False).returncode:
        pytest.skip("it needs root, and `make network-tools`")


def run_isolated(body: Callable, **args) -> None:
    """`body` is a top-level function, and `args` are literals."""
    require_namespaces()
    start = ["sh", "-c", 'ip link set lo up && "$@"; exit', "sh"]
    done = subprocess.run([*OWN_PROCESSES, "--net", *start, *command_for(body, args)], check=False)
    assert done.returncode == 0, "its traceback is in the captured output"
