"""Runs a drill, and prints a line for each step: what the job waited for, what the disk did, and the hosts' memory.

PYTHONPATH=benchmarks .venv/bin/python benchmarks/saving/trace_drill.py OUT workloads/heavy.toml [FLAGS]

The columns are the second at which the step was agreed, its number, the steps that were not committed then, the
members, L or S for commits by the log or by snapshot, the last snapshot, the disk's writes in MB/s, the share of the
time that it was busy, and the agents' GiB of results, of arenas and of private memory.
"""

import json
import os
import secrets
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

from full_size.machine import private_memory, shared_memory
from soak.sample import command_line, descendants

INSTEP = Path(sys.executable).with_name("instep")
LOOK_EVERY_S = 0.2
SECTOR = 512


def disk_counters(folder: Path) -> tuple[int, float]:
    """The bytes that its device has written, and the seconds for which that was busy."""
    device = folder.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return int(fields[6]) * SECTOR, int(fields[9]) / 1000


def agents(drill: int) -> dict[int, list[str]]:
    found = {}
    for pid in descendants(drill):
        with suppress(OSError):
            if (words := command_line(pid))[1:2] == ["run"]:
                found[pid] = words
    return found


def status(agent: list[str]) -> dict[str, Any]:
    with suppress(subprocess.SubprocessError, ValueError):
        command = [str(INSTEP), "status", "--json", "--join", agent[agent.index("--join") + 1]]
        return dict(json.loads(subprocess.run(command, capture_output=True, timeout=1).stdout))
    return {}


def main(out: str, *flags: str) -> int:
    os.environ.setdefault("INSTEP_TOKEN", secrets.token_hex(16))
    Path(out).mkdir(parents=True, exist_ok=True)
    drill = subprocess.Popen([INSTEP, "drill", *flags, "--tls", "--quiet", "--out", out])
    began = then = time.monotonic()
    step, before, waits = 0, disk_counters(Path(out)), Counter[str]()
    while drill.poll() is None:
        time.sleep(LOOK_EVERY_S)
        hosts = agents(drill.pid)
        if not (job := status(next(iter(hosts.values()), []))):
            continue
        waits[(job["waiting_for"] or "")[:24]] += 1
        if job["agreed"] > step:
            now, counters = time.monotonic(), disk_counters(Path(out))
            rate, busy = ((after - earlier) / (now - then) for after, earlier in zip(counters, before, strict=True))
            memory = [shared_memory(hosts, "results"), shared_memory(hosts, "arena"), sum(map(private_memory, hosts))]
            print(
                f"{now - began:.1f} {job['agreed']} {job['agreed'] - job['committed']} {len(job['members'])}",
                f"{job['saving']['by'][0].upper()}{job['snapshot']} {rate / 1e6:.0f} {busy:.0%}",
                *(f"{used / 2**30:.1f}" for used in memory),
                *(wait for wait, count in waits.items() if "compute" not in wait and count * LOOK_EVERY_S >= 1),
                flush=True,
            )
            step, then, before, waits = job["agreed"], now, counters, Counter()
    return drill.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
