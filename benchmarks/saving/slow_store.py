"""What a slow store, slow disks and kept steps add to a step. The cases run side by side, each on cores of its own.

.venv/bin/python benchmarks/saving/slow_store.py [SECONDS [WORD]]

With a WORD, only the cases that have it in their names are run.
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
NO_STORE = ["--set", "fleet.store=false"]
CASES = {
    "fast store": UNLIMITED,
    "fast, keeping every 20th": [*UNLIMITED, "--coordinator-flags", "--keep-every 20 --keep-last 2"],
    "slow store, --save auto": [],
    "slow store, --save snapshots": ["--coordinator-flags", "--save snapshots"],
    "slow, keeping every 20th": ["--coordinator-flags", "--save snapshots --keep-every 20 --keep-last 2"],
    "fast disks": NO_STORE,
    "slow disks, --save auto": NO_STORE,
    "slow disks, --save snapshots": [*NO_STORE, "--coordinator-flags", "--save snapshots"],
    "slow disks, --save log": [*NO_STORE, "--coordinator-flags", "--save log"],
}
#: The store's rate in the workload.
SLOW_DISK_MB_S = "68"


def main(seconds: str = "45", word: str = "") -> None:
    cases = {name: flags for name, flags in CASES.items() if word in name}
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        drills, slow_disk = [], {"LD_PRELOAD": f"{folder}/slow.so", "SLOW_MB": SLOW_DISK_MB_S}
        source = Path(__file__).with_name("slow_disk.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", slow_disk["LD_PRELOAD"]], check=True)
        on_disks = Path(folder, "on-disks.toml")
        on_disks.write_text(WORKLOAD.read_text().replace("store_mb_s", "# store_mb_s"))
        for index, (name, flags) in enumerate(cases.items()):
            share = ",".join(map(str, cores[index :: len(cases)][: len(cores) // len(cases)] or cores))
            env = os.environ | (slow_disk if name.startswith("slow disks") else {})
            workload = on_disks if "disks" in name else WORKLOAD
            drill = [INSTEP, "drill", workload, "--set", f"duration_s={seconds}", "--out", f"{folder}/{index}", *flags]
            drills.append(subprocess.Popen(["taskset", "-c", share, *drill], stdout=subprocess.DEVNULL, env=env))
        codes = [drill.wait() for drill in drills]
        for index, name in enumerate(cases):
            report = json.loads(Path(folder, str(index), "report.json").read_text())
            step, lag = report["step_ms"], report["commit_lag_ms"]
            print(
                f"{name}: exit {codes[index]}; step mean {sum(report['step_phases'].values()):.1f} ms, "
                f"p50 {step['p50']:.1f}, max {step['max']:.0f}; lag p50 {lag['p50']:.0f} ms, max {lag['max']:.0f}"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
