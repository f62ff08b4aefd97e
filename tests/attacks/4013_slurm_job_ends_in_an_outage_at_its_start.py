"""deploy/slurm/train.sbatch is requeued at its time limit. When it starts again, the store answers 503 for 75 s. Small
scripts stand for Slurm's commands.

Today: `instep init --if-missing` gives up after 60 s, and the script exits with 1 without a requeue. Training stands
still until someone submits it again. The same outage a moment later would only have paused the job.

Right: the job goes on once the store is back, or the script requeues itself (D39, D176).

Cause: under `set -e`, the script runs `init` once, with its default timeout.

Control: the outage lasts 10 s.
"""

import os
import signal
import sys
import time
from pathlib import Path

from lib_1501 import COUNTED
from lib_1701 import Azure, error
from lib_3201 import SCRIPT, is_requeued, start_batch

from harness import CONTROL, INSTEP, PROGRAMS, expect, main, need


class Store(Azure):
    is_down = False

    def is_let_in(self, _):
        return True

    def answer(self, request):
        return error(503, "ServerBusy") if self.is_down else super().answer(request)


def scenario(lab):
    store = Store()
    settings = {"INSTEP_SLURM_STORE": store.url, "AZURE_STORAGE_ACCOUNT_KEY": "ZHVtbXk="}
    batch = start_batch(lab, **settings)
    batch.send_signal(signal.SIGUSR1)
    need(lambda: batch.ended() and is_requeued(lab), "the requeue", 120)
    (lab.folder / "scontrol").unlink()

    last, store.is_down = lab.newest(), True
    settings |= {"PATH": f"{lab.folder}/bin:{Path(INSTEP).parent}:{os.environ['PATH']}", "TMPDIR": lab.folder}
    settings |= {"SLURM_JOB_ID": lab.address.split(":")[1], "SLURM_RESTART_COUNT": 1, "INSTEP_SLURM_HOST": "127.0.0.1"}
    batch = lab.spawn("batch", ["bash", SCRIPT, lab.folder / "run", 1, sys.executable, PROGRAMS / COUNTED], **settings)
    need(lambda: "waiting for" in batch.log(), "the script to meet the outage")
    time.sleep(10 if CONTROL else 75)
    store.is_down = False
    need(lambda: batch.ended() or lab.newest() > last, "the script to end or train", 180)
    goes_on = lab.newest() > last or is_requeued(lab)
    expect(goes_on, f"the script has exited with {batch.returncode} in an outage of the store, and is not requeued")


main(scenario)
