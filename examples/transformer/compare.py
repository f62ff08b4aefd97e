"""Runs train.py while hosts are killed, paused and added, and compares its loss with one plain process's.

python examples/transformer/compare.py --plot docs/images/loss.png
"""

import argparse
import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import plain
import torch

INSTEP = Path(sys.executable).parent / "instep"
TRAIN = Path(__file__).with_name("train.py")
STUCK_AFTER_S = 180
PACE_S = 0.06
"""At full speed the job would be over before a new host had imported `transformers`."""
ROUNDING = 1e-3
"""Plain PyTorch differs from itself by 5e-5 on another number of threads."""


class Fleet:
    """A coordinator and hosts of one worker each, all on this machine."""

    def __init__(self, directory: Path, steps: int):
        self.directory = directory
        self.steps = steps
        self.record = directory / "losses.jsonl"
        self.record.touch()
        self.running: dict[str, subprocess.Popen] = {}
        self.events: list[tuple[int, str]] = []
        with socket.create_server(("127.0.0.1", 0)) as unused:
            self.address = f"127.0.0.1:{unused.getsockname()[1]}"

    def start(self, *names: str) -> None:
        for name in names:
            command = ["coordinator", "--listen", self.address, "--dir", self.directory / name]
            if name != "coordinator":
                command = ["run", "--join", self.address, "--workers", 1, "--dir", self.directory / name, "--"]
                command += [sys.executable, TRAIN, "--steps", self.steps, "--pace", PACE_S, "--record", self.record]
            self.running[name] = subprocess.Popen([INSTEP, *map(str, command)], start_new_session=True)

    def create_job(self) -> None:
        """`instep init` fails until the coordinator leads."""
        deadline = time.monotonic() + STUCK_AFTER_S
        while (init := subprocess.run([INSTEP, "init", "--join", self.address], capture_output=True)).returncode:
            if time.monotonic() > deadline:
                sys.exit(init.stderr.decode())
            time.sleep(0.1)

    def signal(self, number: int, *names: str) -> None:
        for name in names:
            pid = self.running[name].pid
            workers = [file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/children")]
            for process in [*map(int, " ".join(workers).split()), pid]:
                os.kill(process, number)

    def kill(self, *names: str) -> None:
        """Workers die with their host."""
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()

    def records(self) -> list[dict]:
        return [json.loads(line) for line in self.record.read_text().splitlines(keepends=True) if line.endswith("\n")]

    def at(self, share: float, event: str = "") -> None:
        """Waits until this share of the steps is done."""
        deadline = time.monotonic() + STUCK_AFTER_S
        while (done := max((record["step"] for record in self.records()), default=0)) < share * self.steps:
            if time.monotonic() > deadline:
                sys.exit(f"the job is stuck after step {done}")
            time.sleep(0.1)
        if event:
            self.events.append((done, event))
            print(f"== after step {done}: {event}", flush=True)


def run_with_faults(fleet: Fleet) -> None:
    try:
        fleet.start("coordinator")
        fleet.create_job()
        fleet.start("a", "b", "c")
        fleet.at(0.1, "kill -9 one")
        fleet.kill("a")
        fleet.at(0.15, "start two")
        fleet.start("d", "e")
        fleet.at(0.55, "pause one")
        fleet.signal(signal.SIGSTOP, "b")
        fleet.at(0.65, "wake it")
        fleet.signal(signal.SIGCONT, "b")
        fleet.at(0.8, "kill -9 everything")
        everything = list(fleet.running)
        fleet.kill(*everything)
        fleet.start(*everything)
        fleet.at(1)
        for name in "bcde":
            if fleet.running[name].wait(STUCK_AFTER_S) != 0:
                sys.exit(f"host {name} failed")
    finally:
        fleet.kill(*fleet.running)


def plot(file: Path, records: list[dict], expected: list[float], events: list[tuple[int, str]]) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(9, 6), layout="constrained")
    loss, gap, workers = figure.subplots(3, sharex=True, height_ratios=[3, 1.2, 1])
    steps = [record["step"] for record in records]
    loss.plot(range(1, len(expected) + 1), expected, color="#f4b183", linewidth=4, label="one plain PyTorch process")
    loss.plot(steps, [record["loss"] for record in records], color="#17406d", linewidth=0.9, label="instep")
    loss.set(ylabel="loss (nats a byte)")
    loss.legend(loc="upper left", bbox_to_anchor=(0.21, 1), frameon=False)
    gaps = [abs(record["loss"] - expected[record["step"] - 1]) for record in records]
    gap.semilogy(steps, gaps, ".", color="#17406d", markersize=2)
    gap.set(ylabel="difference")
    workers.step(steps, [record["workers"] for record in records], color="#17406d")
    workers.set(xlabel="step", ylabel="workers", ylim=(0, 4.5), yticks=[0, 2, 4])
    for step, event in events:
        loss.text(step + 2, max(expected), event, rotation=90, va="top", color="dimgray")
    for axes in (loss, gap, workers):
        axes.spines[["top", "right"]].set_visible(False)
        for step, _ in events:
            axes.axvline(step, color="silver", linestyle=":", zorder=0)
    figure.savefig(file, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=600)
    parser.add_argument("--plot", type=Path, help="a picture to write; needs matplotlib")
    args = parser.parse_args()
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as beside:
        reference = beside.submit(plain.losses, args.steps)
        fleet = Fleet(Path(directory), args.steps)
        run_with_faults(fleet)
        records = sorted(fleet.records(), key=lambda record: record["step"])
    expected = reference.result()
    if args.plot:
        plot(args.plot, records, expected, fleet.events)
    gap = max(abs(record["loss"] - expected[record["step"] - 1]) for record in records)
    print("workers:", *[workers for workers, _ in itertools.groupby(record["workers"] for record in records)])
    print(f"loss fell from {records[0]['loss']:.3f} to {records[-1]['loss']:.3f}; the largest difference was {gap:.1e}")
    if not gap <= ROUNDING:
        sys.exit(f"that is more than rounding ({ROUNDING})")


if __name__ == "__main__":
    main()
