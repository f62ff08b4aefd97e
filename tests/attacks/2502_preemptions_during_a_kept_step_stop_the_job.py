"""Four hosts keep every 50th step in a bucket that takes 12 s for a snapshot. Every 3 s one host is killed, and a new
one takes its place. That is a fleet whose hosts live about as long as a snapshot takes, scaled down.

Today: the next step waits for the kept one, and no joiner is admitted meanwhile, although each has caught up. So the
members dwindle, the snapshot is given up with the last holder of a slice, and the next set of members begins it anew.
The job never gets past step 50.

Right: the job goes on under preemptions, and takes in new workers (B8, B16).

Cause: `Snapshots::await_kept` (crates/protocol/src/coordinator/durability/snapshots/mod.rs) holds the step back, and
joiners are admitted only at a step's end or when no step can run. A snapshot that is given up keeps none of its
written slices.

Control: no step is kept.
"""

import time

from harness import CONTROL, expect, kill, main, need
from lib_1501 import COUNTED
from stores import Bucket

MODEL = {"program": COUNTED, "SIZE": 1_000_000, "PACE": 0.1}


def scenario(lab):
    gateway = Bucket(lab).gateway()
    lab.new_job("--store", gateway.url, "--keep-every", 0 if CONTROL else 50)
    hosts = lab.hosts(4, **MODEL)
    need(lambda: lab.newest() >= 20, "step 20")
    gateway.up.rate = 700_000
    need(lambda: lab.newest() >= 49, "step 49")

    for number in range(15):
        time.sleep(3)
        if lab.newest() > 60:
            return
        kill(hosts.pop(0))
        hosts.append(lab.host(f"new{number}", **MODEL))
    expect(
        False, f"after 45 s the job is still at step {lab.newest()}, and waits for {lab.status().get('waiting_for')}"
    )


main(scenario)
