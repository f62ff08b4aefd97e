"""The time of day is set while a drill runs. A preloaded library does that for the drill's processes alone."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest

from harness import INSTEP, wait_until

pytestmark = pytest.mark.skipif(shutil.which("cc") is None, reason="the clock is a library that needs a C compiler")

LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    static typeof(&clock_gettime) real;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int outcome = real(clock, now);
    if (clock == CLOCK_REALTIME && access(getenv("JUMP_FLAG"), F_OK) == 0) now->tv_sec += atoi(getenv("JUMP_S"));
    return outcome;
}
"""
WORKLOAD = """
duration_s = 4
fleet = { hosts = 2, workers_per_host = 1 }
model = { tensors = 4, bytes = 4096 }
step = { compute_ms = 50 }
fault = [{ do = "kill", target = "worker", at_s = 2, back_after_s = 0.2 }]
"""


def drill_command(cluster, jump_s: int, *flags) -> list[str]:
    """The clock jumps when the flag `jump` is set."""
    library, workload = cluster.dir / "clock.so", cluster.dir / "workload.toml"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=LIBRARY, text=True, check=True)
    workload.write_text(WORKLOAD)
    cluster.env |= {"LD_PRELOAD": str(library), "JUMP_FLAG": str(cluster.dir / "jump.flag"), "JUMP_S": str(jump_s)}
    return [INSTEP, "drill", *map(str, [workload, "--out", cluster.dir / "out", *flags])]


def events(cluster) -> list[dict]:
    file = cluster.dir / "out/events.jsonl"
    lines = file.read_text().splitlines(keepends=True) if file.exists() else []
    return [json.loads(line) for line in lines if line.endswith("}\n")]


def span_s(cluster) -> float:
    times = [event["t_us"] for event in events(cluster)]
    return (max(times) - min(times)) / 1e6


@pytest.mark.parametrize(("jump_s", "stand_in"), [(3600, "rust"), (-3600, "rust"), (3600, "python")])
def test_a_drill_passes_although_the_time_of_day_jumps(cluster, jump_s, stand_in):
    drill = cluster.spawn("drill", drill_command(cluster, jump_s, "--stand-in", stand_in))
    wait_until(lambda: "first commit" in drill.output(), "the drill to begin")
    cluster.flag("jump")
    assert drill.wait() == 0, drill.output()
    assert span_s(cluster) < 1800


def test_a_drill_that_is_started_again_after_a_jump_keeps_its_clock(cluster):
    cluster.env["INSTEP_TOKEN"] = "correct horse battery staple"
    machine = "--machines", cluster.free_address().partition(":")[0], "--index", 0
    command = drill_command(cluster, 3600, *machine, "--start-at", time.time() + 900)
    for launches in 1, 2:
        drill = cluster.spawn(f"drill-{launches}", command)

        def has_launched(launches=launches) -> bool:
            return sum(event["event"] == "launch" for event in events(cluster)) == launches

        wait_until(lambda drill=drill: has_launched() or not drill.running, "the drill to begin or to end")
        assert has_launched(), drill.output()
        os.kill(drill.pid, signal.SIGKILL)
        drill.wait()
        cluster.flag("jump")
    assert span_s(cluster) < 1800
