"""The part of a workload file that the peers can follow. Anything else is refused by name."""

import re
from dataclasses import dataclass
from itertools import accumulate, chain, cycle, islice
from pathlib import Path

import tomllib

# (do, target). Faults must have `at_s`: with drawn gaps, the drill and this driver would each
# draw their own, and the runtimes would no longer meet the same faults.
FAULTS = {("kill", "host"), ("vanish", "host"), ("pause", "host"), ("pause", "worker")}
KEYS = {
    "": {"about", "seed", "duration_s", "fleet", "model", "step", "fault"},
    "fleet": {"hosts", "workers_per_host", "coordinators", "store", "store_ms"},
    "model": {"tensors", "bytes", "sizes", "dtypes", "state_ratio"},
    "step": {"compute_ms", "jitter", "order", "samples_per_worker", "skip"},
}
FIXED = [
    ("model", "sizes", "transformer"),
    ("model", "dtypes", ["f32"]),
    ("step", "order", "backward"),
    ("step", "skip", 0.0),
]


@dataclass(frozen=True)
class Fault:
    do: str
    target: str
    at_s: float
    back_after_s: float = float("inf")


@dataclass(frozen=True)
class Workload:
    text: str
    seed: int
    duration_s: float
    hosts: int
    workers_per_host: int
    tensors: int
    bytes: int
    state_ratio: int
    compute_s: float
    jitter: float
    faults: tuple[Fault, ...]

    @property
    def workers(self) -> int:
        return self.hosts * self.workers_per_host

    def with_keys(self, **values: float) -> "Workload":
        """The same file with other values for some keys, so that the drill can be given it too."""
        text = self.text
        for key, value in values.items():
            text, found = re.subn(rf"(?m)^{key} *=.*$", f"{key} = {value}", text)
            if found != 1:
                raise ValueError(f"expected one `{key}` in the workload, found {found}")
        return parse(text)

    def offsets(self) -> list[int]:
        """Where each tensor starts in one flat array of f32, and where the last one ends."""
        d = 2048
        layer = [d * d] * 4 + [d * 8192] * 2 + [8192] + [d] * 9
        full = list(islice(chain([50272 * d, 2050 * d, d, d], cycle(layer)), self.tensors))
        total = sum(full)
        sizes = [max(1, size * (self.bytes // 4) // total) for size in full]
        sizes[0] = max(1, self.bytes // 4 - sum(sizes[1:]))
        return list(accumulate(sizes, initial=0))

    def able_seconds(self) -> float:
        """Worker-seconds able to work, from the schedule alone: goodput's denominator."""
        able = self.workers * self.duration_s
        for fault in self.faults:
            out_s = max(0.0, min(fault.back_after_s, self.duration_s - fault.at_s))
            able -= out_s * (self.workers_per_host if fault.target == "host" else 1)
        return able


def load(path: Path) -> Workload:
    return parse(path.read_text())


def parse(text: str) -> Workload:
    top = tomllib.loads(text)
    for table, known in KEYS.items():
        if unknown := set(top[table] if table else top) - known:
            raise ValueError(f"the peers can't follow `{min(unknown)}`")
    for table, key, only in FIXED:
        if top[table].get(key, only) != only:
            raise ValueError(f"the peers can only follow `{key} = {only!r}`")
    if not isinstance(top["fleet"]["workers_per_host"], int):
        raise ValueError("the peers need one number for `workers_per_host`")
    for fault in top.get("fault", []):
        if unknown := set(fault) - {"do", "target", "at_s", "back_after_s"}:
            raise ValueError(f"the peers can't follow a fault's `{min(unknown)}`")
        if (fault["do"], fault["target"]) not in FAULTS:
            raise ValueError(f"the peers can't follow `{fault['do']}` of a {fault['target']}")
    return Workload(
        text=text,
        seed=top["seed"],
        duration_s=top["duration_s"],
        hosts=top["fleet"]["hosts"],
        workers_per_host=top["fleet"]["workers_per_host"],
        tensors=top["model"]["tensors"],
        bytes=top["model"]["bytes"],
        state_ratio=top["model"]["state_ratio"],
        compute_s=top["step"]["compute_ms"] / 1000,
        jitter=top["step"]["jitter"],
        faults=tuple(Fault(**fault) for fault in top.get("fault", [])),
    )
