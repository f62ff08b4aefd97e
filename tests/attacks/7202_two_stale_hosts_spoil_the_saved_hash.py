"""Two of six hosts have an earlier program, which lacks a decay of one small array from step 10 on. They have the
ranks 0 and 3, and so hash the same share. After step 22 all hosts are killed, and six with the right program start.

Right: the job goes on from its last receipt (B3, D36). Control: the stale hosts have the ranks 0 and 1.
"""

import time

from harness import Wrong, instep, kill, main, need, until
from lib_7201 import TURN, begin, start

LAST_STEP = TURN + 5


def scenario(lab):
    hosts, stale = begin(lab, LAST_STEP)
    lab.hold(hosts, TURN)
    need(lambda: lab.newest() == TURN, f"step {TURN}")
    time.sleep(1.5)
    kill(*hosts)
    for name in stale:
        (lab.folder / f"stale.{name}").unlink()
    hosts = start(lab, LAST_STEP)
    until(lambda: all(host.ended() for host in hosts), 60)
    if lab.newest() < LAST_STEP:
        waits = lab.status().get("waiting_for")
        offer = instep("recover", "--join", lab.address, seconds=60)
        raise Wrong(
            f"steps up to {TURN} got receipts. The new hosts exit with {[host.poll() for host in hosts]}, the job "
            f"waits for {waits}, and `instep recover` says: {offer.stdout or offer.stderr}"
        )


main(scenario)
