"""deploy/slurm/train.sbatch runs a job on two nodes. One leaves on a notice or is killed, and the other trains to the
program's end. Small scripts stand for Slurm's commands.

Today: after the notice, the script requeues the finished job, which waits for all its nodes again and repeats whatever
follows the loop. After the kill it exits with 137, so Slurm calls the job failed and cancels those that depend on it.

Right: the script exits with 0 once the program has finished (D176).

Cause: it goes by the notice's mark and `srun`'s code, and asks only whether the job is `stopped`, not `finished`.

Control: both nodes stay.
"""

import signal

from lib_3201 import is_requeued, signal_host, start_batch

from harness import CONTROL, expect, main, need


def finish_without_a_node(lab, number):
    holds = [lab.folder / "hold.n1", lab.folder / "hold.n2"]
    for hold in holds:
        hold.write_text("150")
    batch = start_batch(lab, UNTIL=300)
    if not CONTROL:
        signal_host(lab, "n1", number)
    for hold in holds:
        hold.unlink()
    need(batch.ended, "the script to end", 180)
    need(lambda: any(end["outcome"] == "finished" for end in lab.notes("ends")), "the job to finish", 0)
    expect(not is_requeued(lab), "the script has requeued a finished job")
    expect(batch.returncode == 0, f"the script of a finished job has exited with {batch.returncode}")


def after_a_notice(lab):
    finish_without_a_node(lab, signal.SIGTERM)


def after_a_kill(lab):
    finish_without_a_node(lab, signal.SIGKILL)


main(after_a_notice, after_a_kill)
