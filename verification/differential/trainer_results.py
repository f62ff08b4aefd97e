"""Compares what a trainer has left on instep with what the stock trainer leaves."""

from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

from harness import Cluster

from .case import Case
from .compare import LOGS, differences

Events = list[SimpleNamespace]


class Outputs(NamedTuple):
    files: dict[str, Any]
    """The weights in each file, by its name."""
    logs: dict[int, dict[str, float]]
    """By step. Of numbers that a restart has logged again, the last count."""


def compare(case: Case, record: dict[str, Events], found: Outputs, expected: Outputs) -> list[str]:
    own_events = Cluster(Path.cwd()).events
    (stock,) = own_events("finished", host="plain")
    result = _compare_items(_draws(record["batch"]), _draws(own_events("batch", host="plain")))
    for worker in record["finished"]:
        result += differences("steps", worker.step, stock.step)
        result += differences("weights", worker.weights, stock.weights)
        result += differences("callback", worker.memory, stock.memory)
    if case["event"] == "fork":
        found, expected = _after_a_fork(case, found, expected)
    result += differences("logs", found.logs, expected.logs, LOGS)
    result += differences("files", found.files, expected.files)
    return list(dict.fromkeys(result))


def _draws(batches: Events) -> dict[int, dict[str, float]]:
    """By step and item. A step that was computed again has the same items."""
    steps: dict[int, dict[str, float]] = {}
    for batch in batches:
        steps.setdefault(batch.step, {}).update(batch.draws)
    return steps


def _compare_items(found: dict[int, dict[str, float]], expected: dict[int, dict[str, float]]) -> list[str]:
    items, stock_items = ({step: sorted(draws) for step, draws in each.items()} for each in (found, expected))
    result = differences("items", items, stock_items)
    draws = [draw for step in found.values() for draw in step.values() if draw]
    return result + differences("draws/distinct", len(set(draws)), len(draws))


def _after_a_fork(case: Case, found: Outputs, expected: Outputs) -> tuple[Outputs, Outputs]:
    """A fork's folder begins anew. It lacks the earlier logs and files, and may have another best checkpoint."""

    def later(outputs: Outputs) -> Outputs:
        files = {name: it for name, it in outputs.files.items() if it["step"] > case.event_step}
        if case["checkpoints"] == "best":
            files = {name: it for name, it in files.items() if name.startswith("final")}
        return Outputs(files, {step: it for step, it in outputs.logs.items() if step > case.event_step})

    return later(found), later(expected)
