"""Two hosts of one worker take steps of 64 MiB. Six times, a fresh host of 12 workers joins them, and leaves again 7 s
later. There is no fault.

Today: in its first step most of these hosts are removed, for a silence of 0.3 to 0.6 s, and are admitted again two
steps later. Each time the whole fleet throws the step's exchange away. On 32 machines it hit 6 of 14 joiners at 32 and
128 MiB a step, and none of 12 at 4 MiB.

Right (B10, D147, D151): a healthy joiner that nothing has happened to stays a member. One removal in six is allowed,
for a busy machine.

Cause: `use_huge_pages` (crates/agent/src/collective/lanes.rs) runs on the control thread, and calls `spawn_blocking`
for each worker and round. Each call starts a thread, which takes the process's memory map for writing (`mmap`,
`mprotect`). The threads that it has just started hold that map for reading, in MADV_COLLAPSE. So the control thread,
which sends the heartbeats, waits once for each of them.

Control: the same job in processes that get no huge pages, so that MADV_COLLAPSE returns at once.
"""

import ctypes
import json
import os
import re

from harness import CONTROL, NotSetUp, expect, instep, main

JOINERS, WORKERS, PR_SET_THP_DISABLE = 6, 12, 41
WORKLOAD = f"""
duration_s = {9 * JOINERS + 6}
[fleet]
hosts = 2
workers_per_host = {[1, 1] + [WORKERS] * JOINERS}
store = true
[model]
tensors = 400
bytes = {64 << 20}
state_ratio = 0.1
[step]
compute_ms = 300
[[fault]]
do = "join"
target = "host"
every_s = [9, 9]
back_after_s = 7
"""


def joiners_with_large_steps(lab):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    if CONTROL and ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0):
        raise NotSetUp("can't turn huge pages off")
    (lab.folder / "joiners.toml").write_text(WORKLOAD)
    out = lab.folder / "out"
    drill = instep("drill", lab.folder / "joiners.toml", "--out", out, "--quiet", seconds=170)
    if drill.returncode not in (0, 1) or not (out / "report.json").exists():
        raise NotSetUp(f"the drill failed: {drill.stderr[-300:]}")
    report = json.loads((out / "report.json").read_text())
    expect(report["passed"], f"the drill failed: {report['violations']}")
    reasons = re.findall(r"h\d+ was silent for \d+ ms", (out / "logs" / "c0.log").read_text())
    expect(
        report["healthy_removed"] <= WORKERS,
        f"{report['healthy_removed']} healthy workers were removed during {JOINERS} joins: {reasons}",
    )


main(joiners_with_large_steps)
