"""Takes a training program through a kill, a join in mid-run and a `kill -9` of everything, each at a fixed step."""

import os
import signal
import time

from harness import await_flag, first_to, flagged, log, wait_until

STARTING_S = 240
"""A worker may import large libraries on a busy machine."""


def meet_faults(step, steps, excuse):
    """To be called in each step. `steps` are those of the kill, of the join and of the blackout."""
    log("step", step=step)
    if step == steps[0] and first_to("kill"):
        os.kill(os.getpid(), signal.SIGKILL)
    if step == steps[1] and not flagged("joining"):
        excuse(STARTING_S)
        await_flag("joining")
    if steps[1] <= step < steps[2] and not flagged("joined"):
        # The joiner is admitted at the end of some step, once it has caught up.
        excuse(STARTING_S)
        deadline = time.monotonic() + 2 ** (step - steps[1]) / 4
        while time.monotonic() < deadline and not flagged("joined"):
            time.sleep(0.01)
    if step == steps[2] and not flagged("resumed"):
        await_flag("resumed")


def run_through_faults(cluster, program, args, steps):
    """The program logs "joining" just before it joins. Returns the hosts that have finished the job."""

    def wait_for(event, **fields):
        wait_until(lambda: cluster.events(event, **fields) or not all(it.running for it in hosts), event, STARTING_S)
        assert cluster.events(event, **fields), "a host has exited"

    coordinator = cluster.coordinator(store=cluster.store(), min_workers=2)
    hosts = [cluster.host(program, 1, args, restarts=1) for _ in range(2)]
    wait_for("step", step=steps[0])
    wait_for("step", step=steps[1])
    hosts.append(cluster.host(program, 1, args))
    wait_for("joining", host=hosts[2].name)
    cluster.flag("joining")
    cluster.wait_members(3, timeout=STARTING_S)
    cluster.flag("joined")
    wait_for("step", step=steps[2])
    cluster.wait_committed(steps[2] - 1)
    for process in coordinator, *hosts:
        process.kill()
    cluster.flag("resumed")
    for process in coordinator, *hosts[1:]:
        process.start()
    cluster.finish(*hosts[1:], timeout=STARTING_S)
    return hosts[1:]
