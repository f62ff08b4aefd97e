"""Prints the verdicts of a drill: its violations, the healthy workers removed, and the epochs that each pause cost.

    python3 benchmarks/figures/verdicts.py out/lumenfold-s3 [--allow-removals]

It exits with 1 unless the drill passed, no healthy worker was removed, and no worker's pause cost more than two epochs.
`--allow-removals` is for a workload such as grey, which cuts healthy hosts off from the leader.
"""

import json
import re
import sys
from pathlib import Path
from typing import Any

MOST_EPOCHS_OF_A_PAUSE = 2


def epochs_of_pause(changes: list[dict[str, Any]], host: str, pid: int) -> list[dict[str, Any]]:
    """Each epoch whose reason names the worker, and after each of those the next that admits workers of its host."""
    charged, is_out = [], False
    for change in changes:
        if re.search(rf"\bpid {pid}\b", change["reason"]):
            charged.append(change)
            is_out = True
        elif is_out and re.search(rf"joined from {host}\b", change["reason"]):
            charged.append(change)
            is_out = False
    return charged


def main(out: Path, allows_removals: bool) -> int:
    report = json.loads((out / "report.json").read_text())
    events = [json.loads(line) for line in (out / "events.jsonl").read_text().splitlines()]
    hosts = {event["label"]: event["host"] for event in events if event["event"] == "due"}
    pids = {event["label"]: event["pid"] for event in events if event["event"] == "started"}
    pauses = [
        event for event in events if event["event"] == "fault" and (event["do"], event["target"]) == ("pause", "worker")
    ]
    paused = [label for event in pauses for label in event["workers"]]
    changes = report["epoch_changes"]

    print(f"passed: {report['passed']}, with {len(report['violations'])} violations and {len(report['errors'])} errors")
    print(f"healthy workers removed: {report['healthy_removed']}", *report["healthy_removed_labels"][:32])
    print(f"goodput {report['goodput']}; {len(changes)} epochs, of which {report['epochs']} have a committed step")
    # The reasons are sampled from the leader's status, and a pause could be undercharged if some were missed.
    is_sound = (
        report["passed"]
        and (allows_removals or report["healthy_removed"] == 0)
        and (not paused or len(changes) >= report["epochs"])
    )
    for label in dict.fromkeys(paused):
        charged = epochs_of_pause(changes, hosts[label], pids[label])
        reasons = "".join(f"\n    epoch {change['epoch']}: {change['reason']}" for change in charged)
        print(f"{label} was paused {paused.count(label)} time(s), which cost {len(charged)} epoch(s){reasons}")
        is_sound &= 0 < len(charged) <= MOST_EPOCHS_OF_A_PAUSE * paused.count(label)
    print("met" if is_sound else "MISSED")
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), "--allow-removals" in sys.argv[2:]))
