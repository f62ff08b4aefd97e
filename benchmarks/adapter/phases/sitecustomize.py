"""Times the phases of a PyTorch worker's step, in any program that is started with this folder in `PYTHONPATH`.

    benchmarks/adapter/phases/run.sh .venv/bin/python benchmarks/adapter/ddp.py blocks

Each line of the file `PHASES` is one worker's mean over a window of steps: each phase's wall and CPU time in ms,
without that of the phases inside it. `PHASES_WINDOW` sets the window, and the first is left out.
"""

import functools
import os
import sys
import time
from collections import defaultdict
from typing import Any

PHASES = {
    "loop": [],
    "backward": ["torch:Tensor.backward"],
    "optimizer": ["instep.torch._program.wrappers:Wrapper.step"],
    "on_apply": ["instep.torch._update.replica:Training._after_the_optimizers"],
    "clip": ["instep.torch._update.replica:Training._unscale_and_clip"],
    "finish": ["instep.torch._gradients.sending:SentGradients.finish"],
    "discard": ["instep.torch._gradients.sending:SentGradients.discard"],
    "guard": ["instep.torch._checks.guard:Guard.check", "instep.torch._checks.guard:Guard.remember"],
    "submit": ["instep.torch._job:Step._submit_the_rest"],
    "advance": ["instep._step:Step.advance"],
    "state_dict": ["instep._replica:Replica.current", "instep._replica:Replica.note_read"],
    "results": ["instep.torch._update.results:Results.assign"],
    "apply": ["instep._replica:Replica.apply"],
    "end": ["instep.torch._job:Job._end_step"],
    "next": ["instep._job:Steps.__next__"],
    "begin": ["instep.torch._update.replica:Training.begin_step"],
}


class Timer:
    def __init__(self, path: str, window: int) -> None:
        self._path, self._window = path, window
        self._stack = ["loop"]
        self._mark = time.perf_counter(), time.thread_time()
        self._seconds: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
        self._steps = 0

    def time(self, phase: str, place: str) -> None:
        module, _, name = place.partition(":")
        owner, method = name.split(".")
        kind = getattr(sys.modules[module], owner)
        function = getattr(kind, method)

        @functools.wraps(function)
        def timed(*args: Any, **options: Any) -> Any:
            self._charge()
            self._stack.append(phase)
            try:
                return function(*args, **options)
            finally:
                self._charge()
                if self._stack.pop() == "begin":
                    self._count_step()

        setattr(kind, method, timed)

    def _charge(self) -> None:
        before, self._mark = self._mark, (time.perf_counter(), time.thread_time())
        seconds = self._seconds[self._stack[-1]]
        seconds[0] += self._mark[0] - before[0]
        seconds[1] += self._mark[1] - before[1]

    def _count_step(self) -> None:
        self._steps += 1
        if self._steps % self._window:
            return
        if self._steps > self._window:
            means = {name: "/".join(f"{1e3 * it / self._window:.2f}" for it in self._seconds[name]) for name in PHASES}
            with open(self._path, "a") as file:
                print(" ".join(f"{name} {text}" for name, text in means.items()), file=file)
        self._seconds.clear()


if "INSTEP_AGENT" in os.environ:
    import instep.torch  # noqa: F401

    timer = Timer(os.environ["PHASES"], int(os.environ.get("PHASES_WINDOW", 32)))
    for each, places in PHASES.items():
        for at in places:
            timer.time(each, at)
