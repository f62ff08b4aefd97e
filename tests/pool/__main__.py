"""Builds what the suites need, runs all their tests, and lists every failure. `make test` and `make check` call it."""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

import psutil

import warm

from .admission import DENSITY, Admission
from .runner import Runner
from .suites import SUITES, check, first_tasks
from .usage import Records


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="pool", description=__doc__)
    parser.add_argument("suites", nargs="+", choices=[*SUITES, "all", "check"], metavar="SUITE", help="%(choices)s")
    parser.add_argument("--density", type=float, default=DENSITY, help="the part of the cores that tests keep busy")
    parser.add_argument("--base", default="HEAD", help="for `check`: run the scenarios that changed since this commit")
    parser.add_argument("--also", nargs="+", default=[], help="for `check`: further files of tests, and scenarios")
    # Keeps the pool full but not crowded as tests change. It is off because it changes a tracked file. Turn it on
    # after adding many or heavy tests. See journal/test-time.md.
    parser.add_argument("--record", action="store_true", help="update tests/usage.json")
    return parser.parse_args()


def main() -> int:
    arguments, records = parse_arguments(), Records()
    if "check" in arguments.suites:
        suites = check(arguments.base, arguments.also)
    else:
        suites = [suite for name, suite in SUITES.items() if {name, "all"} & {*arguments.suites}]
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    gib = psutil.virtual_memory().available / 2**30
    folder = Path(tempfile.mkdtemp(prefix="instep-tests-"))
    runner = Runner(Admission(sorted(os.sched_getaffinity(0)), gib, arguments.density), folder)
    try:
        with warm.servers():
            runner.run(first_tasks(suites, records))
    finally:
        if arguments.record and "check" not in arguments.suites:
            records.save(runner.measured, runner.seen)
        print(f"\n{len(runner.measured)} tests, scenarios and commands passed, and {len(runner.failures)} failed.")
        for failure in runner.failures:
            print(f"FAILED {failure}")
        if not any(folder.iterdir()):
            folder.rmdir()
    return int(bool(runner.failures))


if __name__ == "__main__":
    sys.exit(main())
