"""A job under `--save-every` has a coordinator with `--http`, which ends within a second of its first commit.

In one case nothing fails: the operator stops the job, waits for the hosts, and sends the coordinator SIGTERM. In the
other, everything is killed. The job is then started again, and commits further steps. The controls wait four seconds
first.

Right: the log of the loss has every committed step, except at most those of the last 2 s before a blackout.
"""

import json
import time

from harness import CONTROL, expect, free_address, kill, main, need, until

PROGRAM, STEPS_IN_2_S = "p6104_loss.py", 20


def logged(lab):
    paths = (lab.folder / "coordinator").glob("scalars-*.jsonl")
    return {json.loads(line)["step"] for path in paths for line in path.read_text().split("\n")[:-1]}


def expect_log(lab, committed, excused):
    lab.hosts(2, program=PROGRAM)
    need(lambda: lab.newest() > committed + 10, "further receipts")
    until(lambda: max(logged(lab), default=0) > committed + 10, 10)
    lacking = sorted(set(range(1, committed + 1 - excused)) - logged(lab))
    expect(not lacking, f"of {committed} committed steps, the log of the loss lacks {lacking[:1]} to {lacking[-1:]}")


def stop(lab):
    flags = "--store", lab.store, "--http", free_address()
    coordinator = lab.new_job(*flags, "--save-every", 600)
    hosts = lab.hosts(2, program=PROGRAM)
    need(lambda: lab.status().get("agreed", 0) > 3 * STEPS_IN_2_S, "some steps")
    lab.operate("stop")
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit")
    time.sleep(4 * CONTROL)
    coordinator.terminate()
    need(coordinator.ended, "the coordinator to exit")

    lab.coordinator(*flags, "--save-every", 2)
    lab.operate("resume")
    expect_log(lab, lab.newest(), 0)


def blackout(lab):
    flags = "--store", lab.store, "--http", free_address(), "--save-every", 12
    coordinator = lab.new_job(*flags)
    hosts = lab.hosts(2, program=PROGRAM)
    need(lambda: lab.newest() > 2 * STEPS_IN_2_S, "the first receipts")
    time.sleep(4 if CONTROL else 1)
    kill(coordinator, *hosts)

    lab.coordinator(*flags)
    expect_log(lab, lab.newest(), STEPS_IN_2_S)


main(stop, blackout)
