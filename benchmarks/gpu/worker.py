"""Trains with or without instep, and appends a line for each step to a file. step_ratio.py runs it."""

import json
import signal
import sys
import time
from pathlib import Path
from typing import Any

import torch

import instep.torch
from gpu import timeline
from gpu.model import SIZES, Model


class Run:
    def __init__(self, options: dict[str, Any], out: Path) -> None:
        self.options, self.out = options, out
        self.is_cuda = options["device"] == "cuda"
        torch.manual_seed(0)
        with torch.device(options["device"]):
            self.model = Model(SIZES[options["size"]])
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=1e-4, fused=True)
        sizes = options["sequences"]
        self.schedule = [sizes[0]] * options["warm_up"] + [size for size in sizes for _ in range(options["steps"])]
        self.last: dict[str, Any] | None = None

    def mark(self) -> Any:
        """The present on the device's clock."""
        if not self.is_cuda:
            return time.perf_counter()
        backend: Any = torch.cuda
        event = backend.Event(enable_timing=True)
        event.record()
        return event

    def between(self, first: Any, second: Any) -> float:
        if not self.is_cuda:
            return float(second - first)
        second.synchronize()
        return float(first.elapsed_time(second) / 1000)

    def compute(self, number: int) -> None:
        """A step lasts from the start of one forward pass to that of the next, so this reports the step before."""
        spans, timeline.spans = timeline.spans, []
        sequences, passes = self.schedule[min(number, len(self.schedule)) - 1], self.options["passes"]
        start = self.mark()
        for index in range(passes):
            loss = timeline.timed("forward", self.model)((number * passes + index) * sequences, sequences) / passes
            middle = self.mark()
            timeline.timed("backward", loss.backward)()
        line = {"number": number, "sequences": sequences, "loss": loss.detach().to("cpu", non_blocking=True)}
        last, self.last = self.last, line | {"marks": [start, middle, self.mark()]}
        if last is not None:
            marks = [*last.pop("marks"), start]
            parts = list(map(self.between, marks[:-1], marks[1:]))
            self.write(last | {"loss": float(last["loss"]), "seconds": sum(parts), "parts": parts, "timeline": spans})

    def finish(self) -> None:
        norm = torch.stack(torch._foreach_norm(list(self.model.parameters()))).double().norm().item()
        self.write({"norm": norm, "peak": torch.cuda.max_memory_allocated() if self.is_cuda else 0})

    def write(self, line: dict[str, Any]) -> None:
        with self.out.open("a") as file:
            file.write(json.dumps(line) + "\n")

    def plainly(self) -> None:
        for number in range(1, len(self.schedule) + 2):
            self.compute(number)
            torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
            self.optimizer.step()
            self.optimizer.zero_grad()
        self.finish()

    def in_a_job(self) -> None:
        if self.options["profile"]:
            timeline.install()
        wire = torch.bfloat16 if self.options["bf16"] else None
        with instep.torch.join(self.model, self.optimizer, batch=1, clip_grad_norm=1.0, wire_dtype=wire) as job:
            # Writes are dropped from now on. The first snapshot had to be read back.
            Path(f"{self.out}.joined").touch()
            for step in job.steps():
                self.compute(step.number)
                step.advance()
                if step.number > len(self.schedule):
                    self.finish()
                    # The driver ends the job, which spares the wait for a last snapshot.
                    signal.pause()


if __name__ == "__main__":
    mode, options, out = sys.argv[1:]
    run = Run(json.loads(options), Path(out))
    run.plainly() if mode == "plain" else run.in_a_job()
