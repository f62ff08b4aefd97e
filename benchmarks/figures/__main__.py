"""Run drills by name, each with a fresh seed, and print one line of figures for each.

    PYTHONPATH=benchmarks python3 -m figures calm lumenfold:180 some/workload.toml:60

A number after the colon replaces the duration, in seconds. In a line, g is goodput, ms the median/p99 step, ph the mean
step's delivery/restart/compute/stragglers/commit, L and A the leader's and all agents' cores, and e the
epochs/healthy workers removed. Stalls follow by kind, in milliseconds; "-" before a kind marks its undoing.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from .cases import CASES, Case


def describe(report: dict[str, Any]) -> str:
    step, runtime, admit = report["step_ms"], report["runtime"], report["admit_s"]
    if report["goodput"] is None:
        words = [f"{report['steps_per_s']:.1f}/s {report['reports_per_s'] / 1e6:.2f}Mrep"]
    else:
        words = [f"g{report['goodput']:.3f}"]
    words += [
        f"ms{step['p50']:.1f}/{step['p99']:.0f}",
        "ph" + "/".join(f"{ms:.0f}" for ms in report["step_phases"].values()),
        f"L{report['leader_cpu_cores']:.3f} A{runtime['agents']['cpu_cores']:.1f}",
        f"e{report['epochs']}/{report['healthy_removed']}",
    ]
    if admit["count"]:
        words.append(
            f"admit{admit['count']}:{admit['p50']:.2f}/{admit['max']:.2f}s agents{runtime['agents']['peak_mib']:.0f}MiB"
        )
    stalls = defaultdict(list)
    for stall in report["stalls"]:
        stalls[f"{'-' * stall['undo']}{stall['do']}.{stall['target']}"].append(f"{stall['stall_ms']:.0f}")
    return " ".join(words + [f"{kind}={','.join(values)}" for kind, values in stalls.items()])


def run(program: str, case: Case, seconds: float, seed: int, folder: Path) -> str:
    workload = case.workload if case.workload.endswith(".toml") else f"workloads/{case.workload}.toml"
    command = [program, "drill", workload, "--quiet", "--out", str(folder / "out"), *case.flags]
    command += ["--seed", str(seed), "--duration", str(seconds), *(f"--set={setting}" for setting in case.settings)]
    try:
        # A drill cleans up after itself even when it is killed.
        done = subprocess.run(
            command, env=os.environ | case.environment, capture_output=True, text=True, timeout=seconds * 1.5 + 45
        )
    except subprocess.TimeoutExpired:
        return "FAILED: timed out"
    path = folder / "out" / "report.json"
    if not path.exists():
        return f"FAILED: {done.stderr[-200:]}"
    report = json.loads(path.read_text())
    if done.returncode != 0 or not report["passed"]:
        return f"FAILED: {str(report['violations'] + report['errors'])[:250]} {describe(report)}"
    return describe(report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE[:SECONDS]", help=", ".join(CASES))
    parser.add_argument("--program", default=".venv/bin/instep", help="the build to measure")
    args = parser.parse_args()
    for word in args.cases:
        name, _, seconds = word.partition(":")
        case = CASES.get(name) or Case(name, 60)
        seed, began = random.randrange(10_000), time.monotonic()
        with tempfile.TemporaryDirectory() as folder:
            line = run(args.program, case, float(seconds or case.seconds), seed, Path(folder))
        print(f"{name} #{seed} {time.monotonic() - began:.0f}s {line}", flush=True)


if __name__ == "__main__":
    main()
