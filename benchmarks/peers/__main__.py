"""Runs instep and its peers in turn on the same workloads, and prints Markdown tables."""

import argparse
import json
import os
import signal
import sys
import time
from pathlib import Path
from typing import Any

from peers import processes, table, workload
from peers.fleet import ROOT
from peers.run import run
from peers.runtimes import RUNTIMES
from peers.workload import Workload

WORKLOADS = Path(__file__).parent / "workloads"
FULL = {"workloads": "flat-out,kills,silent-losses,pauses", "sizes": "32,128,512", "repeats": 3}
QUICK = {"workloads": "flat-out,mixed", "sizes": "32", "repeats": 1}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="make bench", description=__doc__)
    add = parser.add_argument
    # Gives a first result sooner. It is off because so few runs can't support a comparison. Turn it on to try the
    # set-up. The gain was not measured. journal/peers.md describes the comparison.
    add("--quick", action="store_true", help=f"change the defaults to {QUICK}")
    add("--runtimes", default=",".join(RUNTIMES), help="default: %(default)s")
    add("--workloads", help=f"names in workloads/, or files; default: {FULL['workloads']}")
    add("--sizes", help=f"workers, for workloads without compute; default: {FULL['sizes']}")
    add("--repeats", type=int, help=f"default: {FULL['repeats']}")
    add("--duration", type=int, help="seconds a run, in place of the workload's")
    add("--memory-gib", type=float, default=80, help="end a run that takes more; default: 80")
    add("--tune", action="append", default=[], metavar="KEY=VALUE", help="see runtimes.py")
    add("--out", type=Path, default=ROOT / "out" / time.strftime("peers-%Y%m%d-%H%M%S"))
    parser.set_defaults(**(QUICK if parser.parse_args().quick else FULL))
    args = parser.parse_args()
    try:
        args.runtimes = args.runtimes.split(",")
        if unknown := set(args.runtimes) - set(RUNTIMES):
            raise ValueError(f"no runtime is called {min(unknown)}")
        args.cases = cases(args)
        args.tune = dict(map(setting, args.tune))
        args.out.mkdir(parents=True)
    except (OSError, ValueError, KeyError) as error:
        parser.error(str(error))
    return args


def setting(text: str) -> tuple[str, Any]:
    key, _, value = text.partition("=")
    if not any(key in {**(r.flat_out or {}), **(r.faults or {})} for r in RUNTIMES.values()):
        raise ValueError(f"no runtime has a setting called {key}")
    return key, json.loads(value) if value[:1].isdigit() else value


def cases(args: argparse.Namespace) -> dict[str, Workload]:
    found = {}
    for name in args.workloads.split(","):
        path = Path(name) if name.endswith(".toml") else WORKLOADS / f"{name}.toml"
        base = workload.load(path)
        if args.duration:
            base = base.with_keys(duration_s=args.duration)
        if base.compute_s:
            found[f"{path.stem}, {base.workers} workers"] = base
            continue
        for size in map(int, args.sizes.split(",")):
            if size % base.workers_per_host:
                raise ValueError(f"{size} workers don't make hosts of {base.workers_per_host}")
            found[f"{path.stem}, {size} workers"] = base.with_keys(hosts=size // base.workers_per_host)
    return found


def measure(args: argparse.Namespace, case: str, name: str, repeat: int) -> dict[str, Any] | None:
    runtime, base = RUNTIMES[name], args.cases[case]
    if (tuning := runtime.tuning(base)) is None:
        return None
    tuning = {key: args.tune.get(key, value) for key, value in tuning.items()}
    figures: dict[str, Any] = {"failed": "not installed"}
    if base.workers > (runtime.most_workers or base.workers):
        figures = {"failed": "too many for one machine"}
    elif runtime.installed.exists():
        out = args.out / f"{case.replace(', ', '-').replace(' ', '-')}-{name}-{repeat + 1}"
        figures = run(runtime, tuning, base.with_keys(seed=base.seed + repeat), out, args.memory_gib)
    shown = ("steps_per_s", "goodput", "failed", "other_load_cores", "peak_gib", "wall_s")
    brief = {key: figures[key] for key in shown if key in figures}
    print(f"{case}, {name}, run {repeat + 1}: {brief}", file=sys.stderr)
    return {"case": case, "runtime": name, "paced": base.compute_s > 0, "tuning": tuning} | figures


def main() -> int:
    args = arguments()
    processes.adopt_orphans()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    stamps = {r.installed for r in RUNTIMES.values() if r.fleet and r.installed.exists()}
    versions = sorted({line for stamp in stamps for line in stamp.read_text().splitlines()})
    runs: list[dict[str, Any]] = []
    results = {"cores": os.cpu_count(), "versions": versions, "runs": runs}
    too_big = set()
    try:
        # Repeats outermost, and each in the other direction, so that drift favours nobody.
        for repeat in range(args.repeats):
            for case in args.cases:
                for name in args.runtimes[:: -1 if repeat % 2 else 1]:
                    if (case, name) not in too_big and (one := measure(args, case, name, repeat)):
                        runs.append(one)
                        if one.get("failed", "").startswith("needs over"):
                            too_big.add((case, name))
                        (args.out / "results.json").write_text(json.dumps(results, indent=1))
    except KeyboardInterrupt:
        return 130
    finally:
        text = table.markdown(runs)
        (args.out / "results.md").write_text(text + "\n")
        print(text)
        print(f"Every run's figures and log are in {args.out}", file=sys.stderr)
    ours = [one for one in runs if RUNTIMES[one["runtime"]].fleet is None]
    return int(any(one.get("violations") for one in ours))


if __name__ == "__main__":
    sys.exit(main())
