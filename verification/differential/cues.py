"""The worker's side of an event: programs say where they are, and the event comes at its moment."""

import os
import signal
import time
from dataclasses import dataclass

from harness import await_flag, first_to, flagged, host_name, log

from .case import NEW_RATE, Case
from .grouping import is_head


@dataclass(frozen=True)
class Launch:
    """What a worker is started with."""

    case: Case
    is_second_run: bool = False
    is_newcomer: bool = False

    @property
    def rate_factor(self) -> float:
        return NEW_RATE if self.is_second_run and self.case["event"] == "settings" else 1.0

    @property
    def has_new_sizes(self) -> bool:
        return self.is_second_run and self.case["event"] == "new_sizes"

    @property
    def folder(self) -> str:
        return "forked-out" if self.is_second_run and self.case["event"] == "fork" else "out"

    def wait_for_the_others(self) -> None:
        if is_head():
            log("ready")
        await_flag(f"{host_name()}-begins")

    def reach(self, step: int, *, is_after: bool, is_writer: bool = True) -> None:
        """Called inside each of the job's steps, and in what follows one, such as an evaluation."""
        case, event = self.case, self.case["event"]
        if self.is_newcomer and not is_after:
            first_to("settled")
        if self.is_second_run or event in ("no", "fork") or step < case.event_step:
            return
        if is_writer and is_after == (case["moment"] == "epoch_end") and first_to("cue"):
            log("cue", pid=os.getpgid(0))
            if event in ("kill", "loss"):
                os.killpg(os.getpgid(0), signal.SIGKILL)
            if event == "pause":
                os.kill(os.getpid(), signal.SIGSTOP)
            await_flag("answered")
        # This only makes it likely that the job is still under way when the event is complete. No verdict rests on it.
        if event != "loss" and not is_after and flagged("cue") and not flagged("settled"):
            time.sleep(0.2 / case.local_steps)
