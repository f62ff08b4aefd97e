"""Runs a sweep, the scripted scenarios and a drill on one build, and says what each found."""

import json
import re
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from .scratch import HERE

# A bug may send a machine round in circles, which must not hold up the rest or take all memory.
DRILL_TIMEOUT_S = 300
# The simulator reads no clock, so its limit is in processor time and holds on a loaded machine.
LIMITED = ["prlimit", f"--as={8 << 30}", "--cpu=1200"]
# Most bugs fail within so many seeds, and the others are then not run.
FIRST_SEEDS = 100


@dataclass(frozen=True)
class Finding:
    #: `None` if the judge gave no verdict, which is neither a pass nor a catch.
    caught: bool | None
    text: str


def run(command: list[str | Path], log: Path, timeout_s: int | None = None) -> int | None:
    with log.open("w") as out:
        try:
            return subprocess.run(command, stdout=out, stderr=out, timeout=timeout_s).returncode
        except subprocess.TimeoutExpired:
            return None


def simulate(folder: Path, seeds: int, threads: int) -> Finding:
    if seeds > FIRST_SEEDS and (early := simulate(folder, FIRST_SEEDS, threads)).caught is not False:
        return early
    log = folder / "simulator.log"
    run([*LIMITED, folder / "instep-sim", f"--seeds={seeds}", f"--threads={threads}"], log)
    output = log.read_text()
    if not (count := re.search(r"^(\d+) of \d+ seeds failed", output, re.MULTILINE)):
        return Finding(None, f"no verdict; see {log}")
    oracles = Counter(re.findall(r"^--trace \d+: ([a-z ]+):", output, re.MULTILINE))
    names = ", ".join(name for name, _ in oracles.most_common())
    return Finding(True, f"{count[1]} of {seeds} seeds: {names}") if oracles else Finding(False, "nothing")


def play_scripts(folder: Path, scripts: list[str]) -> Finding:
    log = folder / "scripts.log"
    run([*LIMITED, folder / "scripts", "--test-threads=4", *scripts], log)
    output = log.read_text()
    if not re.search(r"^test result:", output, re.MULTILINE):
        return Finding(None, f"no verdict; see {log}")
    failed = re.findall(r"^test \S*?(\w+) \.\.\. FAILED$", output, re.MULTILINE)
    if not failed:
        return Finding(False, "nothing")
    named = next((script for script in failed if script in scripts), failed[0])
    others = f" and {len(failed) - 1} more" if len(failed) > 1 else ""
    return Finding(named in scripts, f"`{named}`{others}")


def drill(folder: Path, workload: str) -> Finding:
    log, out = folder / f"{workload}.log", folder / workload
    report = out / "report.json"
    report.unlink(missing_ok=True)
    code = run(
        [folder / "instep", "drill", HERE / "workloads" / f"{workload}.toml", "--out", out, "--quiet"],
        log,
        DRILL_TIMEOUT_S,
    )
    if code == 0:
        return Finding(False, "nothing")
    # Only the checker's word counts: a process that fell over, or a fault that wasn't applied, is no catch.
    violations = json.loads(report.read_text())["violations"] if code == 1 and report.exists() else []
    promises = dict.fromkeys(violation["promise"] for violation in violations)
    return Finding(True, ", ".join(promises)) if promises else Finding(None, f"no verdict; see {log}")
