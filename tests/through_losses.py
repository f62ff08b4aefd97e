"""Two losses in one step of an additive job. The second worker dies in its later pass, so the survivors make three."""

import os
import signal
import time
from pathlib import Path

from harness import Cluster, first_to, flagged, log, wait_until

GLOBAL_BATCH = 48


def begin_pass(job, step):
    """The worker's side, for the top of its loop."""
    time.sleep(0.02)
    log("pass", worker=job.worker, process=job.process, step=step.number, samples=list(step.samples), kept=step.kept)
    if job.process == 0 and flagged("losses") and first_to("second loss" if step.kept else "first loss"):
        wait_until(lambda: _have_all_begun(step.number), "the others' passes", 240)
        log("dies", worker=job.worker)
        os.kill(os.getpid(), signal.SIGKILL)


def _have_all_begun(number):
    cluster = Cluster(Path(os.environ["HARNESS_DIR"]))
    dead = {each.worker for each in cluster.events("dies")}
    passes = [each for each in cluster.events("pass", step=number) if each.worker not in dead]
    return len({sample for each in passes for sample in each.samples}) == GLOBAL_BATCH


def run(cluster, program, args, *, workers=4, processes=None):
    """Returns the passes of the step with the losses. Each survivor has then logged its `result`."""
    cluster.coordinator(patience=600)
    host = cluster.host(program, workers, args, processes=processes)
    cluster.wait_committed(cluster.wait_members(workers, timeout=240)["committed"] + 5, timeout=240)
    cluster.flag("losses")
    status = cluster.wait_status(lambda status: len(status["members"]) < workers, "a loss", timeout=240)
    cluster.wait_committed(status["committed"] + 8, timeout=240)
    cluster.operate("stop")
    host.wait(240)
    assert cluster.events("result")
    numbers = {each.step for each in cluster.events("pass") if each.kept}
    return [each for each in cluster.events("pass") if each.step in numbers]


def repeated(passes):
    """The samples that a process has computed twice."""
    computed = [(each.pid, sample) for each in passes for sample in each.samples]
    return len(computed) - len(set(computed))


def samples_of(number):
    return list(range((number - 1) * GLOBAL_BATCH, number * GLOBAL_BATCH))
