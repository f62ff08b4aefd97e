"""deploy/slurm/train.sbatch has been requeued, and its workers are still starting, as when they load a data set. The
operator runs `instep stop`, which succeeds. Long after that, and before the workers have joined, Slurm
requeues the job again. Small scripts stand for Slurm's commands.

Today: the next start lifts the stop, and training goes on by itself.

Right: a stopped job goes on only if the operator submits it again (deploy/README.md, D55, D176).

Cause: the script's watcher and its other checks ask for `stopped`, which is false until a worker has ended its loop
(see 4001).

Control: the workers join before the requeue.
"""

import os
import signal
import sys
import time
from pathlib import Path

from lib_1501 import COUNTED
from lib_3201 import SCRIPT, is_requeued, start_batch

from harness import CONTROL, INSTEP, PROGRAMS, expect, kill, main, need

SLOW_START = 'touch "$LAB/starting.$NAME"; until [ -e "$LAB/loaded" ]; do sleep 0.1; done; exec "$@"'


def start_again(lab, count):
    program = "sh", "-c", SLOW_START, "sh", sys.executable, PROGRAMS / COUNTED
    settings = {"PATH": f"{lab.folder}/bin:{Path(INSTEP).parent}:{os.environ['PATH']}", "TMPDIR": lab.folder}
    settings |= {"SLURM_JOB_ID": lab.address.split(":")[1], "SLURM_RESTART_COUNT": count}
    command = ["bash", SCRIPT, lab.folder / "run", 1, *program]
    return lab.spawn("batch", command, INSTEP_SLURM_HOST="127.0.0.1", AFTER=600, **settings)


def scenario(lab):
    batch = start_batch(lab)
    batch.send_signal(signal.SIGUSR1)
    need(lambda: batch.ended() and is_requeued(lab), "the first requeue", 120)

    batch = start_again(lab, 1)
    need(lambda: len(list(lab.folder.glob("starting.*"))) == 2, "the workers to start", 120)
    lab.operate("stop")
    stopped_at = lab.status()["committed"]
    if CONTROL:
        (lab.folder / "loaded").touch()
        need(lambda: lab.notes("ends"), "the loops to end")
    time.sleep(15)  # The script looks every 2 s.
    batch.terminate()
    kill(batch)

    (lab.folder / "loaded").touch()
    batch = start_again(lab, 2)
    need(lambda: batch.ended() or lab.newest() > stopped_at, "the script to end or train", 120)
    expect(lab.newest() <= stopped_at, "a requeue has lifted the operator's stop, and the job trains on")


main(scenario)
