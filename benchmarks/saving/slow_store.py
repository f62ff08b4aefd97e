"""What a slow store and kept steps add to a step. The cases run side by side, each on a fifth of the cores.

.venv/bin/python benchmarks/saving/slow_store.py [SECONDS]
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

INSTEP = Path(sys.executable).with_name("instep")
WORKLOAD = Path(__file__).parents[2] / "workloads" / "slow-store.toml"
UNLIMITED = ["--set", "fleet.store_mb_s=[0,0]"]
CASES = {
    "fast store": UNLIMITED,
    "fast, keeping every 20th": [*UNLIMITED, "--coordinator-flags", "--keep-every 20 --keep-last 2"],
    "slow, --save auto": [],
    "slow, --save snapshots": ["--coordinator-flags", "--save snapshots"],
    "slow, keeping every 20th": ["--coordinator-flags", "--save snapshots --keep-every 20 --keep-last 2"],
}


def main(seconds: str = "45") -> None:
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        drills = []
        for index, flags in enumerate(CASES.values()):
            share = ",".join(map(str, cores[index :: len(CASES)][: len(cores) // len(CASES)] or cores))
            drill = [INSTEP, "drill", WORKLOAD, "--set", f"duration_s={seconds}", "--out", f"{folder}/{index}", *flags]
            drills.append(subprocess.Popen(["taskset", "-c", share, *drill], stdout=subprocess.DEVNULL))
        codes = [drill.wait() for drill in drills]
        for index, name in enumerate(CASES):
            report = json.loads(Path(folder, str(index), "report.json").read_text())
            step, lag = report["step_ms"], report["commit_lag_ms"]
            print(
                f"{name}: exit {codes[index]}; step mean {sum(report['step_phases'].values()):.1f} ms, "
                f"p50 {step['p50']:.1f}, max {step['max']:.0f}; lag p50 {lag['p50']:.0f} ms, max {lag['max']:.0f}"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
