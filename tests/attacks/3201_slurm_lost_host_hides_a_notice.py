"""deploy/slurm/train.sbatch runs a job on two nodes. One host is killed, and the job goes on without it. Later the
other gets a notice, as when the job's tasks are preempted. Small scripts stand for Slurm's commands.

Today: the script exits with 137 and doesn't requeue, so the unfinished job never goes on.

Right: the script goes on through preemptions and lost hosts (D176).

Cause: `srun` gives the highest code of its tasks, so the early 137 hides the 75. The script allows for that only after
the warning of the time limit. Scenario 2802 has the same mistake in the other direction.

Control: the first host leaves on a notice too.
"""

import signal

from lib_3201 import is_requeued, signal_host, start_batch

from harness import CONTROL, expect, main, need


def scenario(lab):
    batch = start_batch(lab)
    signal_host(lab, "n2", signal.SIGTERM if CONTROL else signal.SIGKILL)
    goal = lab.newest() + 100
    need(lambda: lab.newest() > goal, "the job to go on")
    signal_host(lab, "n1", signal.SIGTERM)
    need(batch.ended, "the script to end")
    expect(is_requeued(lab), f"the preempted job was not requeued, and the script exited with {batch.poll()}")


main(scenario)
