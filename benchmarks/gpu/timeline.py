"""When a worker's threads enter and leave the main functions of a step. It adds no wait for the device."""

import functools
import pkgutil
import time
from collections.abc import Callable
from typing import Any

FUNCTIONS = {
    "queueing checksums": "torch._gradients.sending.SentGradients.begin_check",
    "guard.check": "torch._checks.guard.Guard.check",
    "guard.remember": "torch._checks.guard.Guard.remember",
    "gradients' check": "torch._gradients.checks.Gradients.check",
    "publishing a bucket": "torch._devices.transfers.Sender._publish",
    "waiting for the copies": "torch._devices.transfers.Sender.finish",
    "advance": "_step.Step.advance",
    "state_dict": "_replica.Replica.current",
    "hash": "torch._devices.device_state.hash_blocks",
    "fetch": "torch._devices.device_state.read",
    "snapshot": "torch._devices.device_state.SnapshotCopy.__init__",
    "registering": "torch._devices.pinning.PinnedMemory._register",
    "preview": "torch._devices.uploads.Uploader.preview",
    "apply": "_replica.Replica.apply",
    "results": "torch._update.results.Results.assign",
    "clip": "torch._update.optimized_model.Trained._unscale_and_clip",
    "optimizer": "torch._update.replica.Training._optimize",
    "ending the step": "torch._job.Job._end_step",
    "beginning a step": "torch._update.replica.Training.begin_step",
}

spans: list[tuple[str, float, float]] = []


def timed(name: str, function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function)
    def call(*arguments: Any, **options: Any) -> Any:
        start = time.perf_counter()
        try:
            return function(*arguments, **options)
        finally:
            spans.append((name, start, time.perf_counter()))

    return call


def install() -> None:
    for name, path in FUNCTIONS.items():
        owner, _, attribute = f"instep.{path}".rpartition(".")
        setattr(pkgutil.resolve_name(owner), attribute, timed(name, pkgutil.resolve_name(f"instep.{path}")))


def describe(step: list[tuple[str, float, float]]) -> str:
    """In milliseconds since the step began. Of a function that is called often, it has a few calls and the last."""
    origin, shown = min(start for name, start, _ in step if name == "forward"), []
    for name in {name for name, _, _ in step}:
        calls = [span for span in step if span[0] == name]
        shown += calls if len(calls) <= 8 else calls[: -3 : len(calls) // 4] + calls[-3:]
    shown.sort(key=lambda span: span[1])
    return "; ".join(f"{name} {1e3 * (start - origin):.1f}-{1e3 * (end - origin):.1f}" for name, start, end in shown)
