"""Reads what a peer's workers recorded, checks it, and scores it as the drill scores instep."""

from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median
from typing import Any, NamedTuple

from peers.workload import Workload


class Receipt(NamedTuple):
    """One worker's record of one step. A salt of 0 means that it contributed nothing."""

    step: int
    at: float
    members: int
    salt: float
    mean_salt: float
    digest: int
    wrong_elements: int


@dataclass
class Commit:
    step: int
    at: float
    members: int
    receipts: list[Receipt]


def read(path: Path) -> list[Receipt]:
    receipts = []
    for line in path.read_text().split("\n")[:-1]:  # what follows the last newline is unfinished
        step, at, members, salt, mean, digest, wrong = line.split()
        numbers = int(members), float(salt), float(mean), int(digest), int(wrong)
        receipts.append(Receipt(int(step), float(at), *numbers))
    return receipts


def commits(receipts: list[Receipt]) -> list[Commit]:
    """In order of time. A step number that was applied with two results appears twice."""
    found: dict[tuple[int, int], Commit] = {}
    for receipt in sorted(receipts, key=lambda receipt: receipt.at):
        first = Commit(receipt.step, receipt.at, receipt.members, [])
        found.setdefault((receipt.step, receipt.digest), first).receipts.append(receipt)
    return list(found.values())


def violations(history: list[Commit], faultless: bool) -> list[str]:
    found, seen = [], set()
    for commit in history:
        salts = [receipt.salt for receipt in commit.receipts if receipt.salt]
        if any(receipt.wrong_elements for receipt in commit.receipts):
            found.append(f"step {commit.step}: elements of the result are not the mean")
        # With fewer records than members, some died before they could write theirs.
        elif len(salts) >= commit.members and (
            len(salts) > commit.members or abs(fmean(salts) - commit.receipts[0].mean_salt) > 1e-5
        ):
            found.append(f"step {commit.step}: not one contribution from each member")
        # After a fault, going back to a checkpoint is how some peers work: that only costs goodput.
        if faultless and commit.step in seen:
            found.append(f"step {commit.step}: workers' states differ")
        seen.add(commit.step)
    return found


def score(receipts: list[Receipt], workload: Workload, start: float) -> dict[str, Any]:
    history = commits(receipts)
    end = start + workload.duration_s
    timed = [commit for commit in history if start < commit.at <= end]
    kept = {commit.step: commit for commit in timed}  # a step that was done again counts once
    figures: dict[str, Any] = {
        "violations": violations(history, faultless=not workload.faults),
        "steps": len(kept),
        "steps_redone": len(timed) - len(kept),
        # Up to the last commit, or a slow peer would be charged for its unfinished step.
        "steps_per_s": len(kept) / (timed[-1].at - start) if timed else 0.0,
    }
    if workload.compute_s:
        worked_s = sum(commit.members for commit in kept.values()) * workload.compute_s
        figures["goodput"] = worked_s / workload.able_seconds()
    figures["resizes"] = [
        (round(after.at - start, 1), after.members)
        for before, after in pairwise(history)
        if after.members != before.members and after.at > start
    ]
    times = [0.0, *(commit.at - start for commit in timed), workload.duration_s]
    usual = median(after - before for before, after in pairwise(times))
    figures["stalls_ms"] = [
        1000 * (max(b - a for a, b in pairwise(times) if a < at + 5 and b > at - 1) - usual)
        for fault in workload.faults
        for at in (fault.at_s, fault.at_s + fault.back_after_s)
        if at < workload.duration_s
    ]
    return figures
