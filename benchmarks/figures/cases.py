"""The drills behind docs/performance.md and journal/trade-offs.md, by name."""

from dataclasses import dataclass, field, replace


@dataclass(frozen=True)
class Case:
    workload: str
    seconds: float
    settings: tuple[str, ...] = ()
    flags: tuple[str, ...] = ()
    environment: dict[str, str] = field(default_factory=dict)


def fleet(hosts: int, workers_per_host: int) -> tuple[str, ...]:
    return f"fleet.hosts={hosts}", f"fleet.workers_per_host={workers_per_host}"


def trial(case: Case, switch: str, value: int) -> Case:
    """Only commit 4449c92 reads these variables."""
    return replace(case, environment={f"TRIAL_{switch}": str(value)})


def commit_with_store(case: Case, median_ms: int, p99_ms: int) -> Case:
    """Every step waits for a store that is this slow."""
    return replace(case, settings=(*case.settings, "step.finish=commit", f"fleet.store_ms=[{median_ms},{p99_ms}]"))


def thirty(fault: str, every_s: float) -> Case:
    """The main job under one kind of fault alone. Where their windows overlap, stalls can only look longer."""
    setting = f"fault=[{{{fault}, every_s=[{every_s - 0.2}, {every_s + 0.2}]}}]"
    return Case("lumenfold", round(31 * every_s + 2), (setting,))


LUMENFOLD = Case("lumenfold", 180)
CALM = Case("calm", 5)
CALM_64 = replace(CALM, settings=fleet(64, 8))
CALM_SMALL = replace(CALM, settings=fleet(8, 4))
NEGOTIATION = Case("negotiation", 4)
KILLS = Case("lumenfold", 20, ("fault.0.do=kill", "fault.0.every_s=[5.8, 6.2]", "fault.0.back_after_s=60"))
VANISHES = replace(KILLS, settings=KILLS.settings[1:])
SCALES = {8: (4, 2), 32: (8, 4), 128: (8, 16), 512: (32, 16), 1024: (64, 16), 2048: (128, 16)}

CASES = {
    "lumenfold": LUMENFOLD,
    "lumenfold-s3": Case("lumenfold-s3", 180),
    "calm-s3-commit": commit_with_store(CALM, 50, 250),
    "calm-shuffled": replace(CALM, settings=("step.order=shuffled", "step.skip=0.05")),
    "grey": Case("grey", 180),
    "fixed-batch": Case("fixed-batch", 180),
    "python": replace(LUMENFOLD, flags=("--stand-in", "python")),
    "64-hosts": replace(LUMENFOLD, settings=fleet(64, 8)),
    "shuffled": replace(LUMENFOLD, settings=("step.order=shuffled", "step.skip=0.05")),
    "calm": CALM,
    "negotiation": NEGOTIATION,
    "flat-128": Case("flat-out", 4),
    "flat-512": Case("flat-out", 4, fleet(32, 16)),
    "stalls": Case("stalls", 90),
    "kills": thirty('do="kill", target="host", back_after_s=1.6', 3.1),
    "vanishes": thirty('do="vanish", target="host", back_after_s=1.6', 3.1),
    "pauses": thirty('do="pause", target="worker", back_after_s=1.6', 3.1),
    "joins": thirty('do="join", target="host", back_after_s=1.9', 3.1),
    "leaders": thirty('do="vanish", target="leader", back_after_s=1', 6.1),
    "halves": thirty('do="vanish", target="host", share=0.5, back_after_s=1.5', 5.1),
    "heavy": Case("heavy", 120),
    **{f"scale-{n}": replace(CALM, settings=(*fleet(*shape), "model.bytes=1048576")) for n, shape in SCALES.items()},
    **{f"store-{ms}": commit_with_store(CALM, ms, ms) for ms in (5, 50, 150)},
    **{f"waits-{ms}": commit_with_store(CALM_SMALL, ms, ms) for ms in (5, 50, 150)},
    "each-calm": trial(CALM, "REPORT_EACH", 1),
    "each-negotiation": trial(NEGOTIATION, "REPORT_EACH", 1),
    "unforeseen": trial(CALM, "FORESEE", 0),
    "two-level-32": trial(CALM, "DIRECT_UP_TO", 8),
    "two-level-64": CALM_64,
    "direct-64": trial(CALM_64, "DIRECT_UP_TO", 64),
    **{f"chunk-{kib}": trial(CALM, "CHUNK_KIB", kib) for kib in (16, 256)},
    "carry": KILLS,
    "recompute": trial(KILLS, "CARRY", 0),
    **{f"patience-{ms}": trial(VANISHES, "PATIENCE_MS", ms) for ms in (200, 300, 500)},
}
