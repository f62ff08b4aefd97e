"""One host without a coordinator or a store. A worker is killed and joins again, and then everything is killed."""

import os
import signal
import time

from .run import Run, check_export, check_workers, resume

#: One worker is killed once this step has a receipt.
KILL_WORKER_AFTER = 2


def suffer_faults(run: Run) -> None:
    run.job, workers = ["--dir", run.data / "job"], run.options.workers
    run.start_host("job", until=1 << 30)
    run.wait_for("the first receipt", run.newest_receipt)
    run.wait_for(f"the receipt of step {KILL_WORKER_AFTER}", lambda: run.newest_receipt() >= KILL_WORKER_AFTER)

    killed = time.time()
    os.kill(run.events("receipt")[-1]["pid"], signal.SIGKILL)
    run.say("killed one worker")

    def has_joined_again() -> bool:
        successors = {event["pid"] for event in run.events("started", killed)}
        return any(event["pid"] in successors and event["members"] == workers for event in run.events("receipt"))

    run.wait_for("its successor's first receipt", has_joined_again)

    last_step = resume(run, lambda until: run.start_host("job", until), at_least=0)
    check_workers(run, last_step, workers)
    check_export(run, last_step, *run.job)
