"""deploy/slurm/train.sbatch runs a job on two nodes. Both train to the end, and one is killed while its program works on after
the loop, as when it saves the model. Small scripts stand for Slurm's commands.

Right: the script doesn't exit with 0, although the job has finished. This guards against too simple a fix of scenario 4010.

Control: both nodes stay, and the script exits with 0.
"""

import signal

from lib_3201 import signal_host, start_batch

from harness import CONTROL, expect, main, need


def scenario(lab):
    batch = start_batch(lab, UNTIL=200, AFTER=8)
    need(lambda: len(lab.notes("ends")) == 2, "both loops to end", 180)
    if not CONTROL:
        signal_host(lab, "n1", signal.SIGKILL)
    need(batch.ended, "the script to end", 180)
    expect((batch.returncode == 0) == CONTROL, f"the script has exited with {batch.returncode}")


main(scenario)
