"""Who is compared, and with what settings. journal/peers.md has the settings that lost."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from peers import launchers
from peers.fleet import ROOT, TOOLS, Fleet
from peers.workload import Workload

INSTEP = ROOT / ".venv" / "bin" / "instep"
PATIENT_S = 300  # for timeouts when no fault is due: oversubscribed cores must not trip them


@dataclass(frozen=True)
class Runtime:
    about: str
    fleet: type[Fleet] | None  # None: instep, which its own drill runs
    installed: Path
    flat_out: dict[str, Any] | None = field(default_factory=dict)  # None: it sits those out
    faults: dict[str, Any] | None = None  # laid over `flat_out` when faults are due
    most_workers: int | None = None  # on one machine

    def tuning(self, workload: Workload) -> dict[str, Any] | None:
        if not workload.faults:
            return self.flat_out
        return None if self.faults is None else {**(self.flat_out or {}), **self.faults}


TORCHRUN = {
    "bucket_mb": 25,
    "bucket_share": 0.8,
    "timeout_s": PATIENT_S,
    "connect_timeout_s": PATIENT_S,
    "last_call_s": 1,
    "keep_alive_s": 30,
    "keep_alive_attempts": 10,
    "monitor_s": 5,
    "shutdown_s": 0,
}
TORCHRUN_FAULTS = {
    "timeout_s": 1,
    "connect_timeout_s": 5,
    "keep_alive_s": 1,
    "keep_alive_attempts": 2,
    "monitor_s": 0.1,
}
TORCHFT = {
    "bucket_share": 0.8,
    "timeout_s": PATIENT_S,
    "connect_timeout_s": PATIENT_S,
    "heartbeat_ms": 1000,
    "heartbeat_timeout_ms": PATIENT_S * 1000,
    "join_timeout_ms": PATIENT_S * 1000,
    "quorum_tick_ms": 100,
}
TORCHFT_FAULTS = {
    "timeout_s": 1,
    "connect_timeout_s": 2,
    "heartbeat_ms": 100,
    "heartbeat_timeout_ms": 500,
    "join_timeout_ms": 1000,
    "quorum_tick_ms": 10,
}
MPI = {"btl": "tcp", "yield": 1, "algorithm": 6}  # 6 is Rabenseifner's
HOROVOD = {"submit": "named", "bucket_share": 0.8, "cycle_ms": 1, "timeout_s": PATIENT_S}

_torch, _mpi, _horovod = (TOOLS / name / "installed" for name in ("torch", "mpi", "horovod"))
RUNTIMES = {
    "instep": Runtime("instep, every step saved", None, INSTEP, faults={}),
    "instep-wide": Runtime("instep, one worker a host", None, INSTEP, {"workers_per_host": 1}),
    "ddp": Runtime(
        "PyTorch DDP on Gloo, torchrun (elastic)",
        launchers.Torchrun,
        _torch,
        TORCHRUN | {"submit": "ddp"},
        TORCHRUN_FAULTS | {"bucket_mb": 1},
    ),
    "gloo": Runtime(
        "PyTorch on Gloo, torchrun, fused (elastic)",
        launchers.Torchrun,
        _torch,
        TORCHRUN | {"submit": "fused"},
    ),
    "gloo-two-level": Runtime(
        "PyTorch on Gloo, torchrun, two levels by hand (elastic)",
        launchers.Torchrun,
        _torch,
        TORCHRUN | {"submit": "two-level"},
    ),
    "torchft": Runtime("torchft on Gloo, fused (elastic)", launchers.Torchft, _torch, TORCHFT, TORCHFT_FAULTS),
    "horovod-gloo": Runtime(
        "Horovod on Gloo, fused (elastic)",
        launchers.HorovodOnGloo,
        _horovod,
        HOROVOD | {"submit": "fused"},
        {"timeout_s": 5, "cycle_ms": 5},  # even a kill waits out the timeout, but it bounds the rendezvous too
        most_workers=64,  # its Gloo listens on a port for each pair, and 128 workers use up the machine's
    ),
    "horovod-mpi": Runtime(
        "Horovod on Open MPI over TCP, named tensors", launchers.HorovodOnMpi, _horovod, HOROVOD | MPI
    ),
    "mpi-tcp": Runtime("Open MPI over TCP, fused", launchers.OpenMpi, _mpi, MPI),
    "mpi-shm": Runtime("Open MPI on shared memory, fused", launchers.OpenMpi, _mpi, MPI | {"btl": "vader"}),
}
