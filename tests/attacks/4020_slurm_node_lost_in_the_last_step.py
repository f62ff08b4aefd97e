"""deploy/slurm/train.sbatch runs a job on two nodes. One is killed in the last step, and the other finishes the job
before the script has asked for the status again. Small scripts stand for Slurm's commands, and delay that question.

Today: the script exits with 137, so Slurm calls the finished job failed.

Right: it exits with 0, as it does if the node is lost earlier (scenario 4010).

Cause: it asks every 2 s which nodes train, and takes any of those for one that may have been saving the model.

Control: both nodes stay.
"""

import signal

from harness import CONTROL, expect, main, need
from lib_3201 import COMMANDS, signal_host, start_batch

LAST = 100
COMMANDS["sleep"] = """if [ "$1" = 2 ] && [ -e "$LAB/delay" ]; then touch "$LAB/delayed"; set 600; fi
exec /bin/sleep "$@" """


def scenario(lab):
    holds = [lab.folder / "hold.n1", lab.folder / "hold.n2"]
    for hold in holds:
        hold.write_text(str(LAST - 1))
    batch = start_batch(lab, UNTIL=LAST)
    need(lambda: lab.status().get("agreed") == LAST - 1, "the last step")
    need(lambda: any("n1" in notes.read_text() for notes in lab.folder.glob("run/nodes-*[0-9]")), "a note of the node")
    (lab.folder / "delay").touch()
    need((lab.folder / "delayed").exists, "the script's next wait")
    if not CONTROL:
        signal_host(lab, "n1", signal.SIGKILL)
        holds.pop(0)
    for hold in holds:
        hold.unlink()
    need(batch.ended, "the script to end", 180)
    need(lambda: any(end["outcome"] == "finished" for end in lab.notes("ends")), "the job to finish", 0)
    expect(batch.returncode == 0, f"the script of a finished job has exited with {batch.returncode}")


main(scenario)
