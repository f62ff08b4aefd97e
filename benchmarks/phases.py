"""Prints where the steps of a timeline spent their time: `python benchmarks/phases.py timeline.json ...`.

`instep timeline --steps 200` writes such a file. journal/where-the-time-goes.md has the tables.
"""

import bisect
import json
import math
import statistics
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

HOSTS = 2
"""The process of the Trace Event format whose rows are the hosts."""


@dataclass
class Step:
    """Times are milliseconds since the step before was agreed, on the leader's clock."""

    length: float
    opened: float = 0
    """Later than 0 if an attempt was aborted."""
    ready: dict[str, float] = field(default_factory=dict)
    voted: dict[str, float] = field(default_factory=dict)


def read_steps(path: Path) -> list[Step]:
    events = json.loads(path.read_text())["traceEvents"]
    names = {event["tid"]: event["args"]["name"] for event in events if event["name"] == "thread_name"}
    whole = [event for event in events if event["name"].startswith("step ")]
    starts = [event["ts"] for event in whole]
    steps = [Step(event["dur"] / 1000) for event in whole]
    for event in events:
        if event["pid"] == HOSTS and event["name"] in ("compute", "exchange and save"):
            index = bisect.bisect_right(starts, event["ts"]) - 1
            step, began = steps[index], (event["ts"] - starts[index]) / 1000
            ended = began + event["dur"] / 1000
            if event["name"] == "compute":
                step.opened, step.ready[names[event["tid"]]] = began, ended
            else:
                step.voted[names[event["tid"]]] = ended
    return steps


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def spread(times_by_step: list[dict[str, float]]) -> str:
    """When half, 90% and all of the hosts had got that far, in the median step."""
    marks = [statistics.median(quantile([*times.values()], at) for times in times_by_step) for at in (0.5, 0.9, 1)]
    return "; ".join(f"{mark:.0f}" for mark in marks)


def most_often_last(times_by_step: list[dict[str, float]]) -> str:
    last = Counter(max(times, key=times.__getitem__) for times in times_by_step)
    return ", ".join(f"{host} {count / len(times_by_step):.0%}" for host, count in last.most_common(3))


def shares_of_time(steps: list[Step]) -> str:
    """What the hosts did until 90% of them had voted."""
    spent = Counter[str]()
    for step in steps:
        until, all_ready = quantile([*step.voted.values()], 0.9), max(step.ready.values())
        for host, ready in step.ready.items():
            voted = min(step.voted.get(host, until), until)
            spent["computing"] += round(ready)
            spent["waiting for the last host's gradients"] += round(all_ready - ready)
            spent["exchanging"] += round(voted - all_ready)
            spent["waiting for other votes"] += round(until - voted)
    return ", ".join(f"{what} {time / spent.total():.0%}" for what, time in spent.items())


def table(steps: list[Step]) -> dict[str, str]:
    calm = [step for step in steps if step.opened == 0]
    ready, voted, lengths = [s.ready for s in calm], [s.voted for s in calm], [s.length for s in steps]
    return {
        "steps; without an abort": f"{len(steps)}; {len(calm)}",
        "a step: median; slowest 1%, ms": f"{quantile(lengths, 0.5):.0f}; {quantile(lengths, 0.99):.0f}",
        "ready: half; 90%; last, ms": spread(ready),
        "voted: half; 90%; last, ms": spread(voted),
        "until 90% had voted": shares_of_time(calm),
        "last to be ready": most_often_last(ready),
        "last to vote": most_often_last(voted),
    }


if __name__ == "__main__":
    for name in sys.argv[1:]:
        print(name, *(f"  {row}: {value}" for row, value in table(read_steps(Path(name))).items()), sep="\n")
