"""Three coordinators on etcd. The operator stops the job, moves it to another store, and begins to restart the
coordinators with the new `--store`, as the command says. The leader is first. The stop is watched for 120 s, in which
a leader with the old store must hand over. Then the others are restarted, one at a time, and a leader must recover.
That is tried on 15 jobs, which are set up in turn and watched at the same time.

Today: the restarted coordinator often takes the office and lifts the stop, while both that have seen it run on.

Right: a stop holds while any coordinator that has seen it is running (D83, and 3001).

Cause: `wants_office` (election/standby.rs) gives the same extra wait to one that would lift the stop as to one with the
old store, so the jitter decides between them.

Control: the job is not moved.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from lib_4007 import StoppedJob

from harness import CONTROL, Lab, main

JOBS = 15


def scenario(_):
    with contextlib.ExitStack() as labs, ThreadPoolExecutor(JOBS) as pool:
        restarts = []
        for _ in range(JOBS):
            lab = labs.enter_context(contextlib.closing(Lab()))
            job = StoppedJob(lab)
            if CONTROL:
                job.restart(job.control.leader(), lab.store)
            else:
                lab.operate("store", f"{lab.store}-new")
                restarts.append(pool.submit(job.restart_all, f"{lab.store}-new"))
        for restart in restarts:
            restart.result()


main(scenario)
