"""The runs as Markdown: a row a runtime, a column a workload, the median with the worst beside it."""

from collections.abc import Callable
from statistics import median
from typing import Any

from peers.runtimes import RUNTIMES

Run = dict[str, Any]


def rate(runs: list[Run]) -> str:
    rates = [run["steps_per_s"] for run in runs]
    return f"{median(rates):.3g} ({min(rates):.3g})"


def goodput(runs: list[Run]) -> str:
    goodputs = [run["goodput"] for run in runs]
    return f"{median(goodputs):.2f} ({min(goodputs):.2f})"


def stall(runs: list[Run]) -> str:
    stalls = [ms / 1000 for run in runs for ms in run["stalls_ms"]]
    return f"{median(stalls):.2f} ({max(stalls):.2f})" if stalls else "-"


def cell(runs: list[Run], figure: Callable[[list[Run]], str]) -> str:
    if wrong := sum(bool(run.get("violations")) for run in runs):
        return f"**wrong** in {wrong} of {len(runs)}"
    failures = [run["failed"] for run in runs if "failed" in run]
    if len(failures) == len(runs):
        return failures[0] if runs else "-"
    text = figure([run for run in runs if "failed" not in run])
    if exits := sum(run.get("exited_at_s") is not None for run in runs):
        text += f"; the job exited in {exits} of {len(runs)}"
    return text + (f"; {len(failures)} of {len(runs)} failed" if failures else "")


def table(title: str, runs: list[Run], figure: Callable[[list[Run]], str]) -> list[str]:
    columns = list(dict.fromkeys(run["case"] for run in runs))
    rows = [[f"{title}: median (worst)", *columns], ["---"] * (len(columns) + 1)]
    for name, runtime in RUNTIMES.items():
        if own := [run for run in runs if run["runtime"] == name]:
            cells = (cell([run for run in own if run["case"] == c], figure) for c in columns)
            rows.append([runtime.about, *cells])
    return [*(f"| {' | '.join(row)} |" for row in rows), ""] if runs else []


def markdown(runs: list[Run]) -> str:
    paced = [run for run in runs if run["paced"]]
    load = [run["other_load_cores"] for run in runs if "other_load_cores" in run] or [0]
    return "\n".join(
        [
            *table("steps/s", [run for run in runs if not run["paced"]], rate),
            *table("goodput", paced, goodput),
            *table("stall in seconds", paced, stall),
            f"Cores busy with other work during a run: median {median(load):.1f}, most {max(load)}.",
        ]
    )
