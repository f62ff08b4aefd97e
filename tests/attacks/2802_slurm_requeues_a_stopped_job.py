"""deploy/slurm/train.sbatch runs a job on two nodes. One host gets a notice, as when its node is shut down, and the job
goes on without it. Later the operator runs `instep stop`. Small scripts stand for `srun`, which exits with the highest
code of its tasks, and `scontrol`. Run it in the repository's root.

Today: the script ends the coordinator and requeues the job, so the stop is lifted and training goes on by itself.

Right: a stopped job stays stopped until the operator starts it again (D55, D176).

Cause: the script takes `srun`'s code 75 to mean that the last hosts were preempted, but one host that left earlier
gives that code too. It fetches the status, and doesn't look at `stopped`.

Control: no host gets a notice.
"""

import os
import signal
import sys
from pathlib import Path

from lib_1501 import COUNTED

from harness import CONTROL, INSTEP, PROGRAMS, NotSetUp, expect, free_address, main, need

SCRIPT = Path("deploy/slurm/train.sbatch").resolve()
SRUN = """while [ "${1#--}" != "$1" ]; do shift; done
for node in n1 n2; do
    NAME=$node SLURMD_NODENAME=$node "$@" &
    echo $! >"$LAB/pid.$node"
done
highest=0
for node in n1 n2; do
    wait "$(cat "$LAB/pid.$node")"
    code=$?
    [ $code -le $highest ] || highest=$code
done
exit $highest"""
COMMANDS = {"srun": SRUN, "scontrol": 'echo "$@" >>"$LAB/scontrol"'}


def scenario(lab):
    if not SCRIPT.exists():
        raise NotSetUp("this is not the repository's root")
    (lab.folder / "bin").mkdir()
    for name, text in COMMANDS.items():
        (lab.folder / "bin" / name).write_text(f"#!/bin/sh\n{text}\n")
        (lab.folder / "bin" / name).chmod(0o755)
    port = next(port for port in iter(lambda: int(free_address().split(":")[1]), None) if 20000 <= port < 30000)
    lab.address, lab.security = f"127.0.0.1:{port}", ["--token-file", lab.folder / "run/token"]
    settings = {"PATH": f"{lab.folder}/bin:{Path(INSTEP).parent}:{os.environ['PATH']}", "TMPDIR": lab.folder}
    settings |= {"SLURM_JOB_ID": port, "INSTEP_SLURM_HOST": "127.0.0.1"}
    batch = lab.spawn("batch", ["bash", SCRIPT, lab.folder / "run", 1, sys.executable, PROGRAMS / COUNTED], **settings)
    need(lambda: len({receipt["host"] for receipt in lab.notes("receipts")}) == 2, "both nodes to train")

    if not CONTROL:
        os.kill(int((lab.folder / "pid.n2").read_text()), signal.SIGTERM)
    goal = lab.newest() + 100
    need(lambda: lab.newest() > goal, "the job to go on")
    lab.operate("stop")
    need(batch.ended, "the script to end")
    expect(not (lab.folder / "scontrol").exists(), "the script has requeued a job that the operator had stopped")


main(scenario)
