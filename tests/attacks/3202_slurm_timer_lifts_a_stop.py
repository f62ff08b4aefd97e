"""deploy/slurm/train.sbatch runs a job on two nodes, and the operator runs `instep stop`. The program evaluates after
its loop, and is still at that when the warning of the time limit comes. Small scripts stand for Slurm's commands.

Today: the script requeues the job 90 s later, so the stop is lifted and training goes on by itself.

Right: a stopped job stays stopped until the operator starts it again (D55, D176).

Cause: the fix of 2802 looks at `stopped` only after `srun` has ended. `start_timer` requeues without looking.

Control: no warning comes.
"""

import signal

from lib_3201 import is_requeued, start_batch

from harness import CONTROL, expect, main, need


def scenario(lab):
    batch = start_batch(lab, AFTER=100)
    lab.operate("stop")
    need(lambda: len(lab.notes("ends")) == 2 and lab.status().get("stopped"), "the job to stop")
    if not CONTROL:
        batch.send_signal(signal.SIGUSR1)
    need(lambda: batch.ended() or is_requeued(lab), "the script to end", 150)
    expect(not is_requeued(lab), "the script has requeued a job that the operator had stopped")


main(scenario)
