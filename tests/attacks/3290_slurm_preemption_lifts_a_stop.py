"""deploy/slurm/train.sbatch runs a job on two nodes, and the operator runs `instep stop`. The program evaluates after
its loop, and is still at that when Slurm preempts and requeues the job. Small scripts stand for Slurm's commands.

Before the fix: the script's next start lifted the stop, and training went on by itself.

Right: a stopped job stays stopped until the operator starts it again (D55, D176).

Cause: only the coordinator knew of the stop, and each start has a new one.

Control: the operator submits the job again, and it must go on.
"""

import signal
import time

from lib_3201 import signal_host, start_batch

from harness import CONTROL, expect, main, need


def scenario(lab):
    starts, spawn = [], lab.spawn
    lab.spawn = lambda name, command, **env: starts.append((command, env)) or spawn(name, command, **env)
    batch = start_batch(lab, AFTER=600)
    lab.operate("stop")
    need(lambda: len(lab.notes("ends")) == 2 and lab.status().get("stopped"), "the job to stop")
    time.sleep(15)
    batch.send_signal(signal.SIGTERM)
    for node in "n1", "n2":
        signal_host(lab, node, signal.SIGKILL)
    need(batch.ended, "the script to end")

    (command, env), last = starts[0], lab.newest()
    again = spawn("again", command, **env, SLURM_RESTART_COUNT=0 if CONTROL else 1)
    need(lambda: again.ended() or lab.newest() > last, "the script to end or to train")
    if CONTROL:
        expect(lab.newest() > last, "a job that was submitted again has not gone on")
    else:
        expect(lab.newest() == last, "a requeue has lifted the operator's stop")


main(scenario)
