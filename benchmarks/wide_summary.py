"""Prints one line about a wide drill: `python benchmarks/wide_summary.py out/drill`. See journal/delegates.md."""

import json
import sys
from pathlib import Path


def summary(folder: Path) -> str:
    report = json.loads((folder / "report.json").read_text())
    scores = report.get("scores", report)
    counts, stalls = scores["per_step"] or {}, scores["stall_ms"]
    return (
        f"{folder.name}: goodput {scores['goodput']}, step {scores['step_ms']['p50']} ms, "
        f"leader {scores['leader_cpu_cores']} and agents {scores['runtime']['agents']['cpu_cores']} cores, "
        f"{counts.get('leader_messages')} messages and {counts.get('handshakes')} handshakes a step, "
        f"worst stall {stalls['max']} ms, {scores['healthy_removed']} removed, {scores['leader_changes']} takeovers"
    )


if __name__ == "__main__":
    print(summary(Path(sys.argv[1])))
