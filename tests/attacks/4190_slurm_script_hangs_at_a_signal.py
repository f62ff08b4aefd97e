"""deploy/slurm/train.sbatch gets SIGTERM, and `srun` ends before the script has next had a core, as on a busy node. Small
scripts stand for Slurm's commands.

Before the fix: the script never ended, and kept its coordinator running.

Right: it ends once `srun` has (D176).

Cause: bash's `wait` loses a child's status if a trapped signal comes with it. The next `wait` for that child then lasts
as long as any other child does.

Control: there is no SIGTERM.
"""

import os
import signal
from pathlib import Path

from lib_3201 import signal_host, start_batch

from harness import CONTROL, expect, main, until


def scenario(lab):
    batch = start_batch(lab)
    task = (lab.folder / "pid.n1").read_text().strip()
    srun = int(Path(f"/proc/{task}/stat").read_text().rpartition(")")[2].split()[1])
    # On one core, and with the least priority, the script runs only after both events.
    cores = os.sched_getaffinity(0)
    for pid in 0, srun, batch.pid:
        os.sched_setaffinity(pid, {max(cores)})
    os.sched_setscheduler(batch.pid, os.SCHED_IDLE, os.sched_param(0))
    if not CONTROL:
        batch.terminate()
    os.kill(srun, signal.SIGKILL)
    until(lambda: not Path(f"/proc/{srun}").exists(), 0.05)
    os.sched_setscheduler(batch.pid, os.SCHED_OTHER, os.sched_param(0))
    for pid in 0, batch.pid:
        os.sched_setaffinity(pid, cores)
    for node in "n1", "n2":
        signal_host(lab, node, signal.SIGKILL)
    expect(until(batch.ended, 120), "the script still waits for an `srun` that has ended")


main(scenario)
