"""Runs deploy/slurm/train.sbatch on two nodes, with small scripts in place of Slurm's commands."""

import os
import sys
from pathlib import Path

from lib_1501 import COUNTED

from harness import INSTEP, PROGRAMS, free_address, need

SCRIPT = Path(__file__).resolve().parents[2] / "deploy/slurm/train.sbatch"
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
COMMANDS = {"srun": SRUN, "scontrol": 'echo "$@" >>"$LAB/scontrol"', "scancel": 'kill -USR1 $(cat "$LAB"/pid.*)'}


def start_batch(lab, **settings):
    """Returns the script's process, once both nodes train."""
    (lab.folder / "bin").mkdir()
    for name, text in COMMANDS.items():
        (lab.folder / "bin" / name).write_text(f"#!/bin/sh\n{text}\n")
        (lab.folder / "bin" / name).chmod(0o755)
    port = next(port for port in iter(lambda: int(free_address().split(":")[1]), None) if 20000 <= port < 30000)
    lab.address, lab.security = f"127.0.0.1:{port}", ["--token-file", lab.folder / "run/token"]
    settings |= {"PATH": f"{lab.folder}/bin:{Path(INSTEP).parent}:{os.environ['PATH']}", "TMPDIR": lab.folder}
    settings |= {"SLURM_JOB_ID": port, "INSTEP_SLURM_HOST": "127.0.0.1"}
    batch = lab.spawn("batch", ["bash", SCRIPT, lab.folder / "run", 1, sys.executable, PROGRAMS / COUNTED], **settings)
    need(lambda: len({receipt["host"] for receipt in lab.notes("receipts")}) == 2, "both nodes to train")
    return batch


def signal_host(lab, node, number):
    os.kill(int((lab.folder / f"pid.{node}").read_text()), number)


def is_requeued(lab):
    return (lab.folder / "scontrol").exists()
