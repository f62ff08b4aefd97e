"""Three coordinators on etcd. The operator stops the job, moves it to another store, and begins to restart the
coordinators with the new `--store`, as the command says. The leader is first. That is tried on up to 15 jobs.

Today: the restarted coordinator often takes the office and lifts the stop, while both that have seen it run on.

Right: a stop holds while any coordinator that has seen it is running (D83, and 3001).

Cause: `wants_office` (election/standby.rs) gives the same extra wait to one that would lift the stop as to one with the
old store, so the jitter decides between them.

Control: the job is not moved.
"""

import contextlib

from lib_4007 import StoppedJob

from harness import CONTROL, Lab, main


def restart_after_a_move(lab):
    job, store = StoppedJob(lab), lab.store
    if not CONTROL:
        store += "-new"
        lab.operate("store", store)
    job.restart(job.control.leader(), store)


def scenario(_):
    for _ in range(15):
        with contextlib.closing(Lab()) as lab:
            restart_after_a_move(lab)


main(scenario)
