"""Checks a job that an operator let go back: `python -m verification.rewind BEFORE AFTER`.

Those are the records of two lives with no process in common. The second must be right as the sequel of the first up to
some step. Whether it may go back that far is for the caller to say, and `check` judges the whole of the first.
"""

import gc
import json
import sys
from collections import defaultdict
from pathlib import Path

from . import check, record


def resumed_after(events) -> int:
    return min(event["step"] for event in events if event["is"] == "try") - 1


def up_to(events, last: int) -> list[dict]:
    """The record as it would be if nobody had been offered a step after `last`."""
    kept, reached = [], {}
    for event in events:
        if event["is"] in ("try", "apply"):
            reached[event["by"]] = event["step"]
        if event["is"] == "status":
            kept += [event] if event["committed"] <= last else []
        elif event["is"] in ("export", "end"):
            kept += [event] if event["step"] <= last else []
        elif event["is"] in ("join", "error", "ledger lost", "hang") or reached[event["by"]] <= last:
            kept.append(event)
    return kept


def sequel(before, after) -> list[dict]:
    """One history of two lives.

    Learners replay what they can while the job waits, and load the snapshot again once the loss is accepted. So a
    worker may go back once, before its first try. Its replays until then are made nameless: `check` still wants each
    to have the right bits and to land on the state of the step before.
    """
    history, replays, settled = up_to(before, resumed_after(after)), defaultdict(list), {0}
    for event in map(dict, after):
        worker = event["by"]
        if event["is"] == "apply" and event["replayed"] and worker not in settled:
            if replays[worker] and event["step"] <= replays[worker][-1]["step"]:
                for undone in replays[worker]:
                    undone["by"] = 0
                settled.add(worker)
            replays[worker].append(event)
        elif event["is"] == "try":
            settled.add(worker)
        elif event["is"] == "status":
            continue  # until the loss is accepted, it speaks of the old history
        history.append(event)
    return history


if __name__ == "__main__":
    gc.disable()
    (before, notes), (after, new_notes) = (record.read(Path(folder)) for folder in sys.argv[1:3])
    last = resumed_after(after)
    verdict = check.check(sequel(before, after), notes | new_notes)
    for promise, what in verdict.violations[:20]:
        print(f"promise {promise}: {what}")
    print(json.dumps({"violations": len(verdict.violations), "resumed after": last, **verdict.counts}))
    sys.exit(bool(verdict.violations))
