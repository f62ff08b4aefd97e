"""Compares the first ten minutes of a soak with the last ten, as a Markdown table.

    python3 benchmarks/soak/table.py out/soak [MINUTES]

Only processes that lived through both count, since one that is restarted leaks nothing. Each figure is the greatest
among the processes of a kind, and is given as its median and its peak over the ten minutes.
"""

import json
import sys
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

Sample = dict[str, Any]
Figure = Callable[[Sample], float | None]

MIB = 1 << 20
COUNTS = [
    ("private", "private memory, MiB", MIB),
    ("shared", "shared memory, MiB", MIB),
    ("descriptors", "descriptors", 1),
    ("threads", "threads", 1),
    ("mappings", "mappings", 1),
]


def of_processes(pids: set[int], key: str, unit: int) -> Figure:
    return lambda sample: max((it[key] / unit for it in sample["processes"] if it["pid"] in pids), default=None)


def step_ms(sample: Sample) -> float | None:
    gaps = [after - before for before, after in pairwise(sample["commits_ms"])]
    return float(median(gaps)) if gaps else None


def figures(first: Sample, last: Sample) -> Iterator[tuple[str, Figure]]:
    survivors = {it["pid"] for it in first["processes"]} & {it["pid"] for it in last["processes"]}
    for role in ("coordinator", "etcd", "agent", "worker"):
        pids = {it["pid"] for it in first["processes"] if it["role"] == role} & survivors
        for key, name, unit in COUNTS:
            if key != "shared" or role in ("agent", "worker"):
                yield f"{role} ({len(pids)}): {name}", of_processes(pids, key, unit)
    yield "fullest host disk, MiB", lambda sample: max(sample["host_disks"], default=0) / MIB
    yield "store, MiB", lambda sample: sample["store"] / MIB
    yield "ledger's database, MiB", lambda sample: sample["ledger"] / MIB
    yield "ledger with etcd's own log, MiB", lambda sample: sample["ledger_disk"] / MIB
    yield "step time, ms", step_ms
    yield "the machine's load", lambda sample: sample["load"]


def cell(figure: Figure, samples: list[Sample]) -> str:
    values = [value for value in map(figure, samples) if value is not None]
    return f"{round(median(values), 1):g} ({round(max(values), 1):g})" if values else "none"


def main(out: str, minutes: str = "10") -> None:
    duration = max(int(float(line.split("=")[1])) for line in Path(out, "workload.toml").open() if "duration_s" in line)
    samples = [json.loads(line) for line in Path(out, "samples.jsonl").read_text().splitlines()]
    # Later ones are of the job's end, and of the checker at work.
    samples = [sample for sample in samples if sample["s"] < duration]
    end, span = samples[-1]["s"], 60 * float(minutes)
    first, last = [it for it in samples if it["s"] <= span], [it for it in samples if it["s"] > end - span]
    print(f"| median (peak) | first {minutes} minutes | last {minutes} minutes |\n| --- | ---: | ---: |")
    for name, figure in figures(samples[0], samples[-1]):
        print(f"| {name} | {cell(figure, first)} | {cell(figure, last)} |")

    steps, epochs = (max(sample[key] or 0 for sample in samples) for key in ("committed", "epoch"))
    faults = sum(json.loads(line)["event"] == "fault" for line in Path(out, "events.jsonl").open())
    verdict = "The drill has not ended."
    if Path(out, "report.json").exists():
        report = json.loads(Path(out, "report.json").read_text())
        verdict = f"Passed: {report['passed']}. Violations: {report['violations']}. Errors: {report['errors']}."
    print(f"\n{end / 60:.0f} minutes, {steps:,} steps, {epochs:,} epochs, {faults:,} faults. {verdict}")


if __name__ == "__main__":
    main(*sys.argv[1:])
