"""Twelve hosts take steps of 8 MB. The line of one is throttled, so that a step needs about 25 s. Another host is
preempted and replaced every 12 s.

Today: nothing is committed for as long as that goes on. Each loss throws the exchange away, so no step ends. The
throttled host is never removed, or even named, and no replacement is admitted, since both happen only at a step
boundary. The brief's 5.26 GB take 18 s on a line of 5 Gbit/s. On 64 hosts, two slow machines stopped the job for 64 s,
until the slower one's hosts happened to be removed as silent.

Right (B8, D28, D146): the job goes on, with that host or without it. It gets 85 s to commit two more steps.

Cause: crates/protocol/src/coordinator/membership/thin_lines.rs counts the waits for the network, and acts, only when a
step is agreed.

Control: the same line, and no preemption.
"""

import time

from harness import CONTROL, expect, kill, main, until
from wires import Network

HOSTS, GAP, PREEMPTIONS = 12, 12, 7
SETTINGS = {"WIDTH": 2_000_000, "PACE": 0.3}


def thin_line_under_churn(lab):
    network = Network(lab)
    network.job("--store", lab.store)
    hosts = network.hosts(HOSTS, **SETTINGS)
    network.thin(hosts[0], "5mbit", queue="100ms")
    time.sleep(2)
    watch, goal = network.watch(), lab.status()["agreed"] + 2
    for number in range(PREEMPTIONS):
        if not CONTROL:
            kill(hosts[1 + number])
            network.host(f"fresh{number}", **SETTINGS)
        if until(lambda: lab.newest() >= goal, GAP):
            return
    status = lab.status()
    expect(
        lab.newest() >= goal,
        f"{watch.steps()} steps were committed in {GAP * PREEMPTIONS} s; {len(status['members'])} "
        f"members, {len(status['learners'])} learners; "
        f"waiting for {status['waiting_for']}; warnings: {status['warnings']}; removals: {watch.removals()}",
    )


main(thin_line_under_churn)
