"""Runs the scenarios in this folder against the `instep` that is installed beside this Python.

    .venv/bin/python tests/attacks/run.py           all of them
    .venv/bin/python tests/attacks/run.py 3 16      only these

Each scenario opens by saying what it does and what counts as right. Some need etcd or s3_server, on PATH or in
./.tools/bin (`make tools s3-server`), PyTorch, or `cc`. A scenario that cannot be set up counts as failed.
Those in open_bugs.txt are expected to fail, with the words that it gives. One of them that passes counts as failed.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FOLDER = Path(__file__).resolve().parent
sys.path.append(str(FOLDER.parent))
import warm  # noqa: E402

SCENARIOS = dict(sorted((int(path.name.split("_")[0]), path) for path in FOLDER.glob("[0-9]*_*.py")))
LIMIT_S = 600
OPEN_BUGS = dict(line.split(" ", 1) for line in (FOLDER / "open_bugs.txt").read_text().splitlines() if line[:1].isdigit())


def run(path, flags):
    """Returns whether the scenario ended as expected, and what to print."""
    began = time.monotonic()
    command = [sys.executable, "-B", path, *flags]
    environment = os.environ | ({warm.VARIABLE: ""} if warm.is_about_signals(path.read_text()) else {})
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        try:
            output = process.communicate(timeout=LIMIT_S)[0]
        except subprocess.TimeoutExpired:
            process.terminate()
            output = process.communicate()[0] + f"it did not end in {LIMIT_S} s"
    verdict = {0: "passed", 1: "FAILED"}.get(process.returncode, "NOT SET UP")
    said = "; ".join(reversed(output.splitlines()))
    is_good = process.returncode == 0
    if "--control" not in flags and (failure := OPEN_BUGS.get(path.name.split("_")[0])):
        is_good = process.returncode == 1 and failure in said
        verdict = "open bug" if is_good else f"{verdict}, but should fail with {failure!r}"
    return is_good, f"{path.stem:<44} {verdict:<10} {time.monotonic() - began:3.0f} s  {said}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("numbers", nargs="*", type=int, metavar="NUMBER", help="the scenarios to run (default: all)")
    # Shows that a failure comes from the trigger and not from the harness. It is off because it tests no bug. Turn it
    # on for a new or a failing scenario. The gain was not measured. No journal entry is about it.
    parser.add_argument("--control", action="store_true", help="leave out each scenario's trigger; all should pass")
    # Keeps the evidence. It is off because it fills the disk. Turn it on to examine a failure. The gain was not
    # measured. No journal entry is about it.
    parser.add_argument("--keep", action="store_true", help="keep the logs and disks, and say where they are")
    # Shows whether a failure comes from the fork servers. It is off because PyTorch's scenarios then take longer. See
    # journal/test-time.md.
    parser.add_argument("--cold", action="store_true", help="start every worker as a new interpreter")
    parser.add_argument("--jobs", type=int, default=5, metavar="N", help="how many to run at once (default: 5)")
    parser.add_argument("--listed-in", type=Path, nargs="+", default=[], metavar="FILE", help="also run those whose numbers begin their lines")
    arguments = parser.parse_args()
    for file in arguments.listed_in:
        arguments.numbers += [int(line.split()[0]) for line in file.read_text().splitlines() if line[:1].isdigit()]
    if unknown := set(arguments.numbers) - set(SCENARIOS):
        parser.error(f"there is no scenario {min(unknown)}")
    if not Path(sys.executable).with_name("instep").exists():
        parser.error(f"there is no `instep` beside {sys.executable}")

    paths = [SCENARIOS[number] for number in arguments.numbers or SCENARIOS]
    flags = ["--control"] * arguments.control + ["--keep"] * arguments.keep
    passed = known = 0
    with warm.servers(arguments.cold), ThreadPoolExecutor(arguments.jobs) as pool:
        for good, line in pool.map(lambda path: run(path, flags), paths):
            passed += good
            known += line.split()[1] == "open"
            print(line, flush=True)
    print(f"{known} open bugs showed as expected")
    print(f"{passed - known} passed, {len(paths) - passed} failed")
    return int(passed < len(paths))


if __name__ == "__main__":
    sys.exit(main())
