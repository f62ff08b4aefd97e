"""deploy/slurm/train.sbatch on a real Slurm of two nodes, with its own folders, network and MUNGE."""

import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

import exact_sums
from harness import INSTEP, Cluster, log, wait_until
from harness.cluster import ROOT, command_for
from harness.namespaces import run_isolated

TOOLS = ROOT / ".tools/deploy/usr"

CONFIGURATION = """
ClusterName=test
SlurmctldHost={machine}(127.0.0.1)
SlurmUser=root
PluginDir={libraries}/slurm-wlm
PlugStackConfig={home}/plugstack.conf
AuthInfo=socket={home}/munge.socket
StateSaveLocation={home}/state
SlurmdSpoolDir={home}/spool-%n
SlurmctldPidFile={home}/slurmctld.pid
SlurmdPidFile={home}/slurmd-%n.pid
SlurmdLogFile={home}/slurmd-%n.log
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SchedulerParameters=sched_interval=1,batch_sched_delay=0
SlurmdParameters=config_overrides
NodeName=n1 NodeHostname={machine} NodeAddr=127.0.0.1 Port=6821 CPUs=1
NodeName=n2 NodeHostname={machine} NodeAddr=127.0.0.1 Port=6822 CPUs=1
PartitionName=all Nodes=ALL Default=YES State=UP
"""


class Slurm:
    def __init__(self, cluster):
        self.cluster, home = cluster, cluster.dir
        libraries = next(TOOLS.glob("lib/*/slurm-wlm")).parent
        machine = socket.gethostname().partition(".")[0]
        (home / "slurm.conf").write_text(CONFIGURATION.format(home=home, libraries=libraries, machine=machine))
        # Slurm resolves no IPv4 address on a machine that has only 127.0.0.1.
        subprocess.run(["ip", "address", "add", "127.0.0.2/8", "dev", "lo"], check=True)
        cluster.env |= {
            "SLURM_CONF": str(home / "slurm.conf"),
            "LD_LIBRARY_PATH": f"{libraries}:{libraries}/slurm-wlm",
            "PATH": f"{Path(INSTEP).parent}:{TOOLS}/bin:{TOOLS}/sbin:{os.environ['PATH']}",
            "TMPDIR": str(home / "scratch"),
            "INSTEP_SLURM_HOST": "127.0.0.1",
            "HARNESS_HOST": "slurm",
        }
        key, door = home / "munge.key", home / "munge.socket"
        self.command("mungekey", "--create", f"--keyfile={key}")
        files = [f"--key-file={key}", f"--socket={door}", f"--pid-file={home}/munge.pid", f"--seed-file={home}/seed"]
        cluster.spawn("munged", ["munged", "--foreground", "--force", *files])
        wait_until(door.exists, "MUNGE")
        cluster.spawn("slurmctld", ["slurmctld-wlm", "-D"], cwd=home)
        for node in "n1", "n2":
            cluster.spawn(node, ["slurmd-wlm", "-D", "-N", node, "-d", f"{TOOLS}/sbin/slurmstepd-wlm"], cwd=home)
        wait_until(lambda: self.command("sinfo", "--noheader", "--format=%D %T") == "2 idle", "both nodes", 120)

    def command(self, *words):
        env, home = self.cluster.env, self.cluster.dir
        return subprocess.check_output(list(map(str, words)), env=env, cwd=home, text=True).strip()

    def wait_state(self, job, state):
        query = ["squeue", "--noheader", "--states=all", f"--jobs={job}", "--format=%T"]
        wait_until(lambda: self.command(*query) == state, f"the job to be {state}", 120)

    def start_again(self, job):
        """Slurm would hold a requeued job back for two minutes."""
        self.wait_state(job, "PENDING")
        shutil.rmtree(self.cluster.dir / "scratch")
        self.command("scontrol", "update", f"JobId={job}", "StartTime=now+2", "TimeLimit=60")


def train():
    start = int(os.environ.get("SLURM_RESTART_COUNT", 0))
    log("started", start=start, node=os.environ["SLURMD_NODENAME"], agent=os.getppid())
    exact_sums.train(tensors=2, compute_s=0.2)
    time.sleep(3)  # Shows that `srun` does not cut the notice short.
    log("left", start=start)


def wait_for_steps_of_all_workers(cluster, start):
    for worker in cluster.wait_events("started", 4, timeout=180, start=start):
        cluster.wait_events("receipt", 3, timeout=120, pid=worker.pid)


def manuals_command():
    """It only asks whether the job would be accepted. This Slurm has two nodes, and no GPU."""
    (line,) = [line for line in (ROOT / "deploy/README.md").read_text().splitlines() if line.startswith("sbatch")]
    line = line.replace("--nodes 8 --gpus-per-node 8", "--test-only --nodes 2")
    return [ROOT / word if word.startswith("deploy/") else word for word in line.split()]


def train_through_requeues(cluster):
    slurm = Slurm(cluster)
    slurm.command(*manuals_command())
    script, run = ROOT / "deploy/slurm/train.sbatch", cluster.dir / "shared run"
    job = slurm.command("sbatch", "--parsable", "--nodes=2", "--output=job.log", script, run, 2, *command_for(train))

    wait_for_steps_of_all_workers(cluster, 0)
    slurm.command("scontrol", "requeue", job)
    slurm.start_again(job)
    assert len(cluster.events("left", start=0)) == 4, "a preemption's SIGTERM has killed a worker"

    wait_for_steps_of_all_workers(cluster, 1)
    os.kill(cluster.events("started", start=1, node="n2")[0].agent, signal.SIGKILL)
    cluster.wait_events("receipt", len(cluster.events("receipt")) + 12)
    slurm.command("scontrol", "update", f"JobId={job}", "TimeLimit=3")
    slurm.start_again(job)
    assert len(cluster.events("left", start=1)) == 2, "the warning of the time limit has killed a worker"

    wait_for_steps_of_all_workers(cluster, 2)
    agents = {it.node: it.agent for it in cluster.events("started", start=2)}
    os.kill(agents["n2"], signal.SIGKILL)
    cluster.wait_events("receipt", len(cluster.events("receipt")) + 12)
    os.kill(agents["n1"], signal.SIGTERM)
    slurm.start_again(job)

    wait_for_steps_of_all_workers(cluster, 3)
    cluster.flag("stop")
    slurm.wait_state(job, "COMPLETED")
    exact_sums.check(cluster)
    assert (cluster.dir / "job.log").read_text().count("created job") == 1
    assert not list(cluster.dir.rglob(f"scratch/instep-{job}*"))


def run(directory):
    with Cluster(Path(directory)) as cluster:
        try:
            train_through_requeues(cluster)
        finally:
            for file in sorted(cluster.dir.glob("*.log")):
                print(f"--- {file}", *file.read_text().splitlines()[-60:], sep="\n")


@pytest.mark.timeout(900)
def test_no_step_is_lost_or_repeated_through_a_preemption_a_kill_and_a_time_limit(tmp_path_factory):
    run_isolated(run, directory=str(tmp_path_factory.mktemp("slurm")))
